# Pebble panicked on a failed manual compaction

**Found by** the damage tests, and by reading the first fix (3ca69b0), which covered only the cancellation by damage.

**Cause.** A failure withdraws the other parts of a split compaction, and Pebble panics if one of them is then offered a grant.

**Fix.** `compactRange` requests one part at a time.

**Test.** `TestFailedCompactionOfAPurgeDoesNotPanic`.

**Cost.** None measured; the scheduler already ran one compaction at a time.
