# A running drain did not forward the mail of a later import

**Found by** an independent tester (a model), by reading.

**Cause.** A drain forwards its backlog, which ends at its start, and each later delivery. An import was in neither.

**Fix.** The import extends each target's backlog in the transaction that stores the mail.

**Test.** `TestRunningDrainForwardsTheMailOfALaterImport`. **Cost.** One row read per batch of an import.

Imported mail that returned from [quarantine](unreadable-message-blocks-mailbox.md) had the same fault and fix (`TestImportedMailIsForwardedAfterItsQuarantine`).
