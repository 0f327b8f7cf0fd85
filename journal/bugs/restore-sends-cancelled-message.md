# A restore sent a message that the user had cancelled since the backup

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A user queued a message, made a backup and deleted the contact. The restored profile sent the message.

**Cause:** A backup or link file copies the queue, and only the cancelling device knew of the cancellation.

**Fix:** The account state lists the messages that were cancelled before their submission. A device reads the account record before it
submits, so this needs no sibling, and covers blocks, deleted contacts and deleted messages alike. Other queued messages are still sent.

**Rejected:** Waiting for a comparison stops the queue while the siblings are off. Failing the backup's whole queue loses the mail of a device that died offline.

**Test:** `TestRestoreSendsNoCancelledMessage`.

**Limits:** A cancellation that never left its device cannot be known. The state keeps the newest 200. An earlier release neither writes nor honours them,
and drops them from the record until an upgraded device syncs.

**Cost:** The optional field `cancellations`, about 80 bytes per message. An only device that has never moved starts to write an account record at its first cancellation.
