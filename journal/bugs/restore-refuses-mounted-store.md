# `relay restore` refused a directory whose `store` is a mount point

**Found by** an independent test of the operator's tools.

**How it showed.** The command said that the directory was not empty. It also wrote no `store.created`.

**Cause.** It required an empty directory, and renamed its own `store` into it.

**Fix.** It unpacks within an existing empty `store`, ignores `lost+found`, and writes the marker.

**Test.** `TestRestoreFillsAnEmptyStoreOnAnotherFileSystem`.

**Cost.** None.
