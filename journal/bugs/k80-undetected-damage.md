# Verification read the page cache

**Found by** a review of the documented limits (a model).

**Cause.** The scrubber's buffered reads were answered from memory, however the device had changed.

**Fix.** It asks Linux to drop each file's pages first. `O_DIRECT` would need aligned buffers, also in Pebble's reader.

**Test.** `TestVerificationReadsPastThePageCache`, on a model of the cache. No real device was damaged.

**Cost.** Each pass reads from the device, and so does a fetch that comes just before the scrubber.

## Damage to the last writes before a power loss

`HEAD` has no fsync, so any bad record after it passed as an interrupted write, and a bad header hid all later writes too.

**Tried: syncing `HEAD` with each commit of one node.** It reports every such loss. In three alternating runs of `BenchmarkUpdate` on a loaded machine, one writer's commit took
1.5, 2.5 and 2.8 ms instead of 0.9, 1.2 and 1.7 ms. It was undone for that cost, and [later restored](erased-last-write.md).

**Fix.** An interrupted write is the last one, and leaves a short file or sectors of zeros. Any other bad record is now damage, and the search for a later write continues past a bad header.

**Tests.** `TestEveryFlipIsReportedWithoutTheHead`, `TestZeroedSectorIsDamageOnlyBeforeALaterWrite`, `TestFlipJustBeforeAPowerLossIsReported`.

**Cost.** A file system that shows stale data after a power loss, such as ext4 with `data=writeback`, can cause a false report.

A truncation, or zeros in the last write, leave exactly the bytes of an interrupted write, and [need the second fsync](erased-last-write.md).
