# A restore lowers the UIDs after two losses in the log

**Found by** an independent tester (a model), in a review of the record of restores. The UID fell from 131,713 to 66,089.

**Cause.** Only a restore recorded its skip. Damage to the log and `node detach` skip too.

**Fix.** Whenever a node begins to serve, it raises the record beside its directory to the store's skip. That one place covers every cause of a skip, and those of earlier releases.

**The systemd unit** let the relay write only inside its directory, which a restore empties, so the default set-up lost the record. The unit now has a second state directory,
which the relay and the restore both use (`TestRelayRecordsItsSkipInTheHistoryDirectory`). The unit itself was not run. A restore on [another machine](k31-second-restore.md) still needs the file.

**Test.** `TestRestoreContinuesAboveTheSkipsOfOtherLosses`. **Cost.** One small file is read at each start.
