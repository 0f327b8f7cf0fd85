# One slow fsync froze a quiet relay, and errors on `HEAD` were ignored

**Found by** an independent tester (a model), who delayed one `fdatasync` by 20 s, and made the writes to `HEAD` fail. The first was never released.

**Cause.** To save CPU time, a relay on one processor wrote its log with system calls that do not tell the scheduler. Nothing else ran
until they returned. The result of the write to `HEAD` was discarded, although an old one hides a truncation.

**Fix.** The raw calls are removed. A failed write to `HEAD` stops the store like any other.

**Tests.** `TestBlockedWriteLeavesTheOnlyProcessorToOtherGoroutines`, `TestFailedWriteOfTheHeadStopsTheStore`.

**Cost.** The prototype of the raw calls had saved 9% of a quiet relay's CPU time.
