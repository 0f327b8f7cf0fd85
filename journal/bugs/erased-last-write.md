# One node lost its last writes without a report

**Found by** a review of the documented limits (a model). After a power loss, a confirmed write that the disk had erased or truncated passed as an interrupted one.
The relay reported nothing and began no epoch, so it reused the lost UIDs.

**Cause.** `HEAD` had no fsync, and nothing else tells the two cases apart.

**Fix.** One node calls `fdatasync` on `HEAD` after that of the record, and before any reply or reader. It overwrites 20 bytes in place, once per group of transactions. Raft entries keep their single fsync, since a peer has them.

**Cheaper forms that are wrong.** With both fsyncs in parallel, or a marker in the same write, the head can be durable without its record, and an ordinary power loss would be reported as damage.
A sync after the reply leaves the last confirmed write unprotected.

**Tests.** `TestErasedLastWriteBeforeAPowerLossIsReported`. `TestCommitSyncsItsRecordAndThenTheHead` replaces `TestCommitIsOneWriteAndOneSync`, and also requires the exact operations.

**Cost.** `BenchmarkUpdate` on ext4 in a loaded virtual machine, three alternating runs, in µs per transaction:

| Writers | Before | After |
|---|---|---|
| 1 | 354, 322, 357 | 686, 532, 619 |
| 16 | 51, 45, 50 | 76, 77, 94 |
| 256 | 7.8, 7.9, 9.4 | 10.1, 9.7, 8.9 |
