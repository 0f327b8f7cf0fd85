# A reported loss did not read the copies on the witnesses

**Found by** an independent fault test of storage.

**How it showed.** After two of three nodes had lost their disks, a drain forwarded nothing and a banned account logged in.

**Cause.** Four places began a new incarnation, and this one did not also mark the store as outdated.

**Fix.** All four call the functions in `relay/recovery.go`, which do both.

**Test.** `TestReportedLossRecoversTheCopies`.

**Cost.** None.
