# A repeated APPEND is stored twice after 2,048 later UIDs

**Found by** an independent tester (a model), in a review of the fix for an `APPEND` after an `EXPUNGE`.

**Cause.** The search for the earlier copy covered the latest 2,048 UIDs, and took "not found" for "expunged". The skip of a restore had the same effect.

**Fix.** An upload records its UID in a row beside its delivery record, and a repeat reads that one entry. Scanning the whole mailbox at each repeat would let one account delay all writes. A record of an earlier release has no such row, and costs one full scan.

**Test.** `TestRepeatedUploadIsFoundAtAnyDistance`.

**Cost.** One row per upload, for 45 days.
