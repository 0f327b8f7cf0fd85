# The cost of storing a delivery

## Problem

The target of 25,000 deliveries per relay CPU-second leaves 40 µs for everything. With slices but the first store, storing one alone took 50 µs: an account lookup, a read and a write of the mailbox's state row, and the message row, all through Pebble's indexed batch. Pebble's floor for one small row is about 12 µs.

## Method

`go test ./internal/relay/mailbox -run NONE -bench DeliverSlices -benchtime 1000000x` delivers 1,100-byte payloads to four skewed recipients each, from four senders, with fsync, until compactions have settled, and then counts every mailbox. Figures are CPU microseconds per delivery for the whole process, including about 1 µs of load generation: the median, and the range of three runs. All versions ran at the same time, on two cores each of an otherwise idle 32-core AMD EPYC virtual machine. Each row adds one change to the row above.

| Change | Commit | 5,000 mailboxes | 200,000 mailboxes | 4 deliveries per transaction |
|---|---|---|---|---|
| Slices on the first store | `f25ce5b` | 50.0 (47.8–51.3) | 58.1 (57.8–58.6) | 49.4 (46.9–52.0) |
| Sorted overlay and row cache | `c70a5b6` | 24.3 (23.2–24.4) | 47.5 (45.2–47.6) | 41.0 (37.3–41.6) |
| No state row per delivery | `3ce23c7` | 20.4 (19.6–20.6) | 57.3 (56.9–57.5) | 38.2 (37.2–39.7) |
| One cached object per mailbox | `11a593f` | 18.2 (17.1–18.2) | 33.6 (33.1–37.2) | 40.2 (37.7–41.5) |
| Blob files, 16 KiB blocks, 8 MiB tables, fewer L0 compactions | `73a2069` | 12.3 (11.8–12.4) | 37.4 (36.5–39.6) | 39.6 (39.4–39.7) |
| Block cache larger than the memtables | `94b0432` | 12.8 (12.2–12.8) | 21.5 (20.9–24.1) | 40.6 (36.3–43.5) |
| One arena per group; one-time reads bypass the cache | `c725a96` | 11.4 (10.8–11.9) | 18.2 (18.0–20.4) | 40.3 (39.5–41.6) |
| No log recycling | `7f119b9` | 11.4 (11.4–11.7) | 18.4 (18.2–20.9) | 39.8 (36.2–41.0) |

The first two columns have 256 deliveries per transaction. The last ran 40,000 deliveries to 5,000 mailboxes. With 20 hub mailboxes the last version takes 8.7 (8.3–9.1).

## What each step taught

- **Small transactions cost the fsync, whatever the rows cost.** The last column barely moves. Batching has to come from the senders, and from `UpdateWithin`.
- **Dropping the state row first made large relays slower.** A cache miss now costs a scan of the messages after the checkpoint, and three entries per mailbox (account, state, drain) did not fit the cache. The gain appeared only with one entry per mailbox.
- **A Go map lookup took about 1 µs here**, in the profile nearly all of it CPU cache misses: the goroutine sleeps through an fsync between groups. Hence one lookup instead of three. That row also removes the drain's lookup for mailboxes that are not draining.
- **Pebble charges memtables to the block cache.** A 64 MiB cache with 32 MiB memtables holds no blocks once the store is busy. It showed as `readFilterBlock` and `pread` in the profile, only with many mailboxes, and larger blocks made it worse. This was the largest single gain for large relays.
- **Recycled logs were half of a busy relay's directory.** Without them, stored bytes per delivery fell from 576 to 399 at no measurable cost, and erased addresses no longer linger in old logs.

## A store that already holds data

400,000 deliveries took 32.9 (31.4–35.1) µs each after 4 million, against 9.2 (8.1–9.6) in an empty store, and wrote 3.1 kB each instead of 0.9. Mailbox keys arrive in random order, so each L0 compaction rewrites the whole base level, which was allowed to reach 512 MiB. Averages over 5 million deliveries from empty, one run each on a busy machine, where bytes written are the reliable figure:

| Base level | L0 threshold | Bytes written per delivery | CPU µs |
|---|---|---|---|
| 4,096 MiB | 8 | 2,121 | 28.7 |
| 512 MiB | 8 | 1,781 | 24.8 |
| 128 MiB | 8 | 1,513 | 22.5 |
| 48 MiB | 8 | 1,427 | 21.4 |
| 128 MiB | 16 | 1,285 | 19.2 |
| 512 MiB | 24 | 1,263 | 20.0 |
| 128 MiB | 24 | 1,186 | 18.4 |

The store now uses 48 MiB and 8. A higher threshold writes less, but every mailbox scan seeks in every L0 sublevel, and this benchmark has no readers. In a profile of the draining relay at full scale, scans took 4.1 of 43.5 CPU-seconds and compactions 5.0. With the new setting, the 400,000 deliveries after 4 million wrote 1,366 bytes and took 21.2 µs each, against 2,222 and 30.8 for the old one beside it, and 893 and 17.0 in an empty store (one run, busy machine). That window is short enough for a single compaction to decide it.

The cost still grows with the logarithm of the data. Removing that needs keys partitioned by time, and reads that visit each partition; that was not built.

## Not adopted

- **Executing the next group during an fsync.** It shortens waits but makes groups smaller, and fsyncs are what costs CPU. One store already takes over 100,000 deliveries per second. Not built.
- **Writing zeros ahead of the log**, so that an fsync changes no metadata. In a loop of 2 kB writes it cut the CPU per fsync from 345–368 µs to 255–319 µs, on a busy machine. Fsync was 6% of relay CPU in a reduced flood, so that is about 1%, for twice the log writes.
