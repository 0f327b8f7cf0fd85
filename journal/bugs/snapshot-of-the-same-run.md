# A snapshot of the same run lost drains and reused UIDs

**Found by** an independent fault test of restores.

**How it showed.** After the rollback, a forwarded address forwarded nothing, and Delta Chat skipped 3 of 6 new messages. All witnesses answered.

**Cause.** The generation grows only at a start and daily.

**Fix.** Each write of copies includes the commit position, and a store that ends before it has lost commits. One node also skips some UIDs after every crash, and three
write their position every 5 s; see [the design](../recovery-from-witnesses.md).

**Test.** `TestSnapshotOfTheSameRunRecoversTheStatesOfItsAddresses`, `TestSnapshotOfTheSameRunReusesNoUID`, `TestPositionBeyondTheEndOfAnEpochShowsALossOnce`, `TestPublishedPositionCoversACommitWithoutACopy`.

**Cost.** A second read before a start. After a crash, Delta Chat needs 3 to 66 more FETCH commands, once; about 5 if the relay returns within minutes.
