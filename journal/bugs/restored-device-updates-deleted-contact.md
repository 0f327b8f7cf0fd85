# A restored device sent its update to a deleted contact

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The laptop deleted Bob. The phone was restored from an earlier backup, and moved while the laptop was off. Bob got the address.

**Cause:** A deletion in the record [did not apply to any later device](k42-exclusion-lost-with-the-relay.md), although that rule was meant for an only one.

**Fix:** It applies while a linked device is older than the deletion, and will therefore confirm it.

**Tests:** `TestDeletionInTheAccountRecordEndsWithAMessageOrANewDevice`, which had required the opposite beside an older device, and now covers both cases.

**Cost:** While that older device is linked and never syncs, the restored one lists the contact, and updates them only after a message.
