# One dead relay stopped mail to healthy relays

**Found by** an independent tester (a model).

**Symptom.** Once an account had its quota queued for a dead relay, a text behind four deferred photos was never submitted, group files reached no member,
and a drain forwarded nothing to its healthy target.

**Cause.** The device took any deferral at the end of a window for a rate limit, and gave up the batch. The queue defers a message as a whole,
and both the device and the drain offered it only as a whole.

**Fix.** Reply 452 ends no batch. It names the lagging domains, and the device submits the message again without them. A drain that
is refused goes on with each target alone. A destination that defers counts as lagging past 1.5 times the quota, so that one full mailbox does not take the account to the limit for all mail.

**Not chosen.** Deferring at `RCPT` makes Delta Chat abandon the message. Splitting without the relay's help uploads a 24 MiB file once per domain, or per step of a bisection.

**Tests.** `TestFullQueueDefersNoLaterMail`, `TestLaggingDomainsDeferOnlyTheirOwnRecipients`, `TestTargetThatTheQueueLimitsDelaysNoOther`.
A virtual-time test with 150 files also failed before and passed after, and was left out because it took 33 s.

**Cost.** Such a message is uploaded twice. Delta Chat does not split its messages, and relays of earlier releases name no domain.
