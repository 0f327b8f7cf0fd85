# Chat that went over SMTP was not sent again

**Found by** an independent tester (a model), on real processes. Port 443 of the recipient's relay refused connections for minutes. That relay later lost the message, which never arrived.

**Cause.** The ledger took every ticket of a working relay to be covered by a mark.

**Fix.** The queue adds an empty exception row to the receipt, which earlier releases ignore, and `/progress` lists the domain as `unmarked`. Any gap that overlaps such a delivery reopens it.

**Tests.** `TestProgressShowsADeliveryWithoutAMark`, `TestGapReopensOnlyUnmarkedChat`.

**Cost.** Two more row writes, in an existing transaction, per chat message and domain without marks, stock relays included; not measured.
Chat that took the fallback is repeated if the recipient's relay merely restarts between its submission and the device's next report (`TestKnownIssueRestartRepeatsChatThatWentOverSMTP`).
A second tester (a model) counted 30 repeats in about 315 messages with 12 restarts and a blocked port, and 0 lost instead of 9 with rollbacks.
The gap of an empty store also repeats the chat that a stock relay took, if its successor was started before the import (`TestKnownIssueStartBeforeAnImportRepeatsChat`).
Exempting stock relays was rejected: if nothing is imported, that chat is lost.

**Open.** A sibling has no ticket, and so misses a rollback that no other mark confirms (`TestKnownIssueSiblingMissesARollbackOfChatThatWentOverSMTP`).
So does the sending device while its own relay runs an earlier release (`TestKnownIssueEarlierReleaseHidesARollbackOfChatThatWentOverSMTP`).
