# A short outage of a former relay repeated chat to Delta Chat

**Found by** an independent test of the rule that closes chat only on evidence, which had caused it. A deleted message reappeared.

**Cause.** After a Delta Chat user's move, the sender waits 8 days for the former relay to report the fetch. An outage voided the receipt, and so ended that wait.

**Fix.** The wait continues through an outage, to the same end.

**Not covered.** If the relay stays down and the user sends no read receipts, the message is repeated then. Closing it instead would lose mail that was never fetched.

**Test.** `TestOutageOfAFormerRelayRepeatsNothingToDeltaChatUntilTheWaitExpires`.
