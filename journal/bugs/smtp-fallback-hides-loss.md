# Chat that went over SMTP was not sent again

**Found by** an independent tester (a model), on real processes. Port 443 of the recipient's relay refused connections for minutes. That relay later lost the message, which never arrived.

**Cause.** The ledger took every ticket of a working relay to be covered by a mark.

**Fix.** The queue adds an empty exception row to the receipt, which earlier releases ignore, and `/progress` lists the domain as `unmarked`. Any gap that overlaps such a delivery reopens it.

**Tests.** `TestProgressShowsADeliveryWithoutAMark`, `TestGapReopensOnlyUnmarkedChat`.

**Cost.** Two more row writes, in an existing transaction, per chat message and domain without marks, stock relays included; not measured.
Chat that took the fallback is repeated if the recipient's relay merely restarts between its submission and the device's next report.

**Open.** A sibling has no ticket, and so misses a rollback that no other mark confirms (`TestKnownIssueSiblingMissesARollbackOfChatThatWentOverSMTP`).
