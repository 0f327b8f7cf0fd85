# A stock relay's second bounce was ignored

**Found by** an independent tester (a model), with Postfix and Dovecot. A mailbox was over its quota for six minutes. The retry bounced too, but the message
changed from `failed` to `submitted`, and was never sent again.

**Cause.** A report does not name its submission, so the ledger let the ticket of any repeat outrank it. A stock relay bounces after it has accepted, which the ticket cannot show.

**Fix.** Only a delivery that a mark has confirmed outranks a report.

**Test.** `TestBounceFailsARetryUnlessAMarkHasConfirmedIt`.

**Cost.** A late report about an earlier submission can cause one more repeat, which the recipient discards. The fix needs the sender's relay to be upgraded, since
earlier releases do not say which deliveries have no mark (`TestKnownIssueEarlierReleaseHidesASecondBounce`).
