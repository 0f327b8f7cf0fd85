# A restore revived a ban that its backup had lifted

**Found by** an independent fault test of restores.

**How it showed.** The witness was down during `relay account resume`, and the relay restarted. Any later restore banned the account again.

**Cause.** The store had no revision to compare the copy with, and the pending copy was only in memory.

**Fix.** Each value has its revision in the store, and pending copies wait there too. A store of an earlier release dates its values by its last saved clock reading,
which follows the restart that has lost the copy.

**Test.** `TestRestoreKeepsABanLiftedThatTheWitnessStillHas`, `TestOlderCopyReplacesNeitherTheStoreNorANewerCopy`, `TestOutboxSurvivesARestartAndReachesEveryWitness`, `TestMigratedStoreIgnoresTheCopiesFromBeforeItsLastCommit`.

**Cost.** One permanent row per value, and one temporary row per change.
