# A restore lowers the UIDs after two losses in the log

**Found by** an independent tester (a model), in a review of the record of restores. The UID fell from 131,713 to 66,089.

**Cause.** Only a restore recorded its skip. Damage to the log and `node detach` skip too.

**Fix.** Whenever a node begins to serve, it raises the record beside its directory to the store's skip. That one place covers every cause of a skip, and those of earlier releases.

**What remains.** The systemd unit lets the relay write only inside its directory. The record goes there then, and the operator has to copy it beside the backup.

**Test.** `TestRestoreContinuesAboveTheSkipsOfOtherLosses`. **Cost.** One small file is read at each start.
