# A failed minimization disabled the witnesses' seal, and a sealed backup was a dead end

**Found by** independent tests of restores. After a minimization had failed, a later snapshot served beside the minimal relay. A sealed
backup from before the announcement could neither run nor be minimized.

**Cause.** `was-minimized` tells the witnesses that the operator has deleted a seal, but a failed run wrote it too, and it stayed for ever.
The minimization in place used the seal as its own lock, and so refused a sealed relay.

**Fix.** In place, the staged relay blocks the start, and no seal is written. A start consumes `was-minimized`. A sealed relay without a
notice gets one that suggests its partners.

**Test.** `TestWitnessesSealASnapshotFromAfterAnUndoneMinimization`, `TestSealedCopyWithoutANoticeCanBeMinimizedInPlace`.

**Cost.** If no witness answers in the run after the deletion of a seal, they can seal the relay once more.
