# One ordered, group-committed write path

## Problem

A delivery reads and writes several rows: the account, the mailbox's next UID and quota, the delivery record, and the queue row of a forward. These must change atomically, no reply may precede the fsync, and a replicated relay must later be able to ship the same writes in one order. Pebble has atomic batches, but no transactions.

## Options

`go test ./internal/relay/store -bench Update -benchtime 0.5s` runs a transaction that reads and rewrites one row. Three alternating runs, on a shared 32-core virtual machine that other work kept busy (load average about 35), so only the ratios mean much. Microseconds per transaction:

| Concurrent writers | Mutex around each transaction and its fsync | One goroutine, one fsync per group |
|---|---|---|
| 1 | 583, 484, 877 | 997, 701, 519 |
| 16 | 293, 557, 962 | 144, 100, 86 |
| 256 | 384, 525, 893 | 16, 14, 14 |

The mutex is limited to one transaction per fsync. Grouping is 23 to 63 times faster at 256 writers, and within the noise for one.

Per-mailbox locks over Pebble's own group commit were not built. One envelope touches up to 200 mailboxes plus the queue, so it needs a lock order across packages, and it yields no single order of writes to replicate.

## Details that mattered

- **Pebble publishes a batch before its fsync ends**, also for a synchronous `Apply` (see the comment on `ApplyNoSyncWait`). A reader of the live database could serve a message, and its UID, that a power loss then takes back. `TestWriteIsInvisibleAndUnconfirmedBeforeSync` blocks the fsync and shows the row in Pebble but not in `View`. Readers share one snapshot that is replaced after each fsync. A read-write lock would also work, but makes every read wait for the disk.
- **A failed or read-only transaction also waits for the group's fsync.** "Already delivered" may rest on an earlier member of the same group that is not durable yet.
- **Batches have no rollback.** At first, a transaction that failed after writing was undone by copying the earlier records to a new batch. The overlay that later replaced the indexed batch has an undo log; see [delivery-cost.md](delivery-cost.md).
- **`Apply` exits the process on an fsync error.** `ApplyNoSyncWait` with `SyncWait` returns it. The store then refuses all writes, since the state of the log is unknown.
- **Pebble preallocates 1.1 memtables for each log.** With 32 MiB memtables, 300 empty relays took 11 GB of disk. The store turns preallocation off.
