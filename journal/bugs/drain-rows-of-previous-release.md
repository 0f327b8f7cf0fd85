# Drains of release dcdf494 could not be read, and a retry skipped updates

**Found by** models reading the unreleased commit 26255ff.

**Symptom and cause.** That commit added fields to a drain's row and to the reference of a queued forward, without new versions.
A row of dcdf494 then ended too early for its decoder. It also left the updates out of a retry after refused chat, assuming that
a target defers them. A stock relay refuses them, and forwarded slices are not tracked.

**Fix.** Rows have version 4 and references version 2, and the earlier ones are read. A retry includes the slices if a server other
than a Vostok relay has refused chat, unless for its size.

**Not chosen.** Always repeating the slices stores them twice on a Vostok relay, because a first forward has no deduplication key.
Tracking every slice costs a write of the drain's row for each. So a refusal of slices alone, with no chat, still goes unnoticed;
a linked device gets them from the old address.

**Tests.** `TestDrainOfRowVersion3Continues`, `TestRetryIncludesSlicesOnlyIfAStockRelayHasRefusedTheAddress`.

**Cost.** The two format versions.
