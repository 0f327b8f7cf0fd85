# Verification read the page cache

**Found by** a review of the documented limits (a model).

**Cause.** The scrubber's buffered reads were answered from memory, however the device had changed.

**Fix.** It asks Linux to drop each file's pages first. `O_DIRECT` would need aligned buffers, also in Pebble's reader.

**Test.** `TestVerificationReadsPastThePageCache`, on a model of the cache. No real device was damaged.

**Cost.** Each pass reads from the device, and so does a fetch that comes just before the scrubber.

**Open.** Damage to the last writes before a power loss passes as an interrupted write (`TestKnownIssueDamageJustBeforeAPowerLossIsReported`).
Syncing `HEAD` with each commit would report it, at twice the fsyncs. That was not tried.
