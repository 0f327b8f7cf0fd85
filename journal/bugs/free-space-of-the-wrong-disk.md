# The status measured the wrong disk

**Found by** an independent test with `store` as a mount point. With 200 MiB free there, the relay showed 125 GiB and accepted sign-ups.

**Cause.** It measured the relay's directory.

**Fix.** It measures the store's directory, as the store itself and the snapshots of a node do.

**Test.** `TestStatusMeasuresTheDiskOfTheStore`.

**Cost.** None.
