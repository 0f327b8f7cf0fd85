# A bad sector cost intact updates, and failed every backup and snapshot

**Found by** an independent tester (a model). With `EIO` in a pack's first sector, `accept-damage` destroyed its 80 readable updates. After it, or after a repair on three nodes, every backup and snapshot failed while `status` showed no problem.

**Cause.** A read error in a blob's first byte was taken for a missing file. Backups and snapshots read each file whole, also the bytes that no blob needs.

**Fix.** Only a missing or truncated file drops a blob's location. A checkpoint rewrites each of its files that has an unreadable sector, and replaces the unreadable blocks of an abandoned blob with zeros.
At first the daily purge did so too, and a second tester (a model) showed that a transient error then destroyed intact updates. The running store now keeps such a file.

**Test.** `TestAbandonedBlobKeepsItsReadableBlocksAndLeavesItsBadFile`.

**Cost.** A checkpoint reads its segments once more. See also [a later regression](read-error-in-abandoned-blob.md).

**A bad header.** The second tester also showed that a bad sector in the header of the newest segment failed backups and `accept-damage` until a restart: the checkpoint's recovery reads it, and its error was reported as damaged rows.
A segment's read error no longer is (`TestBadSegmentHeaderIsNoDamageOfRows`).

**Open.** That one backup still fails (`TestKnownIssueBadSegmentHeaderFailsACheckpoint`). It ends the segment, so the next succeeds.
