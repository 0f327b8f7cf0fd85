# A backup of a mounted store could stop the relay

**Found by** an independent tester (a model). With 400 MiB of mail on a data disk and 300 MiB free on the system disk, `relay backup` hung, and all mail got 451.

**Cause.** The checkpoint was made in `admin/`. Across file systems it is a copy, and the store waits for room when one of its writes finds none.

**Fix.** Checkpoints are made inside the store's directory, as snapshots are. A start removes what a crash left.

**Test.** `TestBackupKeepsItsCheckpointOnTheFileSystemOfTheStore`.

**Cost.** None.
