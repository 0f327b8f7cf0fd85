# A restored relay asked other witnesses than those with its copies

**Found by** an independent fault test of restores.

**How it showed.** With a backup from before the relay had three witnesses, 3 and 8 of 18 forwards came back.

**Cause.** The list of witnesses was only in the store, and the restored relay drew a new one at random.

**Fix.** The generation record lists the witnesses. If it is of an earlier release, or the list is short and no later record is found, the relay asks every relay of the public
list for that record.

**Test.** `TestRestoredRelayFindsTheWitnessesThatItsBackupLacks`, `TestRestoredRelayReadsTheCopiesOfAnEarlierRelease`.

**Cost.** The record has version 2, which earlier releases ignore. A search reads one record on each listed relay.
