# A device copied mail that its old relay had forwarded

**Found by** the soak, seed 770157 of the profile `long`. Two devices of one user moved in the same instant, and one new mailbox stored two
updates twice. A device applies such a copy without effect.

**Cause.** Neither the concurrency nor the drain, as we had guessed. One removed relay was down during the move, so its drain was ordered by mail.
The device next asked after 45 days, and the relay answered that the address was retired. `Drain.ApplyReply` counted that answer as further
time without one, and such time without a failure denotes a stock relay. The device therefore copied the whole mailbox for its siblings.

**Fix.** That answer resets `Unanswered`, as every other answer of a Vostok relay does.

**Test.** `TestRelayThatHasRetiredAnAddressAfterAFailureSupportsDrains`, and the schedule `drain-ordered-by-mail-ends-unconfirmed`.

**Cost.** None.
