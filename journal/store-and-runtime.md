# The store and the runtime of large nodes

## Problem

The surge at `dd6e3e5e` took 9,835 relay CPU-seconds, of which 9,148 are in its profiles. Its largest node took 1,604 MiB against a target of 1,536.
These are the CPU-seconds of the store and the runtime. Each sample counts once.

| Cause | Closing relay | Nine large nodes | 296 small relays |
|---|---|---|---|
| Garbage collection | 116 | 340 | 164 |
| Compactions and flushes | 51 | 339 | 118 |
| Writing the log | 21 | 151 | 212 |
| Its fsyncs | 10 | 67 | 165 |
| Reads from Pebble | 61 | 188 | 103 |
| Applying rows | 25 | 108 | 91 |
| The row cache's reads | 17 | 33 | 44 |
| The collector, which copied 29 GB | 7 | 62 | 36 |
| Probes of the CPU capacity | | 59 | |
| The scrubber | 1 | 19 | 12 |

## Changes

The machine was shared, at a load of 30 to 100, and equal runs differed by up to 30% in CPU time. So the counts are firmer than the times.
No change was measured by itself at full size.

| Change | Its own gain |
|---|---|
| The collector waits while a file loses blobs (`b08d74d9`) | In a test that deletes 95% of 32 MB over five minutes, it copied 25 MB before, and under 3.3 MB now. |
| A leader's probe ends after 100 ms if it gets two thirds of its threads (`95ded066`) | A fifth of the duration in that case. Nearly all of the 59 CPU-seconds were on leaders. |
| A heap above 128 MiB is collapsed into huge pages (`a80d10cd`) | `BenchmarkTakeover`, three nodes, one simultaneous pair: 4.78 against 4.95 ms per mover, and a peak of 1,030 against 966 MiB, which we did not explain. `BenchmarkLargeRelay/destination`, two pairs: fetches 9% and 6% cheaper, deliveries 6% dearer and equal. |
| Fewer compactions and a smaller block cache (`a0da2f31`) | Below |
| The row cache has an index of its own (`dcb15c12`) | `BenchmarkRowCache`, three pairs: 1.42 to 1.55 µs against 1.81 to 2.06, with 1% fewer hits |
| The log is kept for a node that has been unreachable for under five minutes (`6c46242d`) | The surge had two copies of a store, for about 70 CPU-seconds. In one trial, a node that had missed 400 MiB under load now caught up within a few seconds. |

**Huge pages.** A tenth of a large node's samples wait for memory: in marking, the allocator, the memtable and the row cache. Only ranges that are wholly
resident are collapsed, so the resident memory does not grow as it would with `MADV_HUGEPAGE`. The first version called `mincore`, for which
the system call filter of our own systemd unit would have killed the relay. It now reads `/proc/self/pagemap`.

**The kept log** first failed in two ways. A restarted node can report a lower applied index than before. A paused one applies what was in its socket, and reports
more than the leader has seen acknowledged. The second is our explanation for one copy in a trial, and was not reproduced.

## Compactions

`BenchmarkSurgeRows` now starts with the rows of the arrival, and has blobs, chat and reads. Its split between the levels is then that of the surge's profiles.
We counted the keys that Pebble writes, of which about 3.5 million are flushes. The bytes include 1.4 GB of log and as much of flushes. One run each:

| Variant | Million keys | MiB written |
|---|---|---|
| Before | 20.8 | 5,425 |
| Level 0 threshold 16 | 18.6 | 4,587 |
| Files per large table | 23.1 | 5,387 |
| A file for every table | 23.2 | 4,800 |
| Tombstone compactions at 50% of a file's blocks instead of 10% | 14.9 | 5,020 |
| That, with a file for every table | 14.5 | 4,953 |
| That, with files per large table | 12.9 | 4,893 |
| **The same with threshold 12 and blocks of 8 KiB** | 12.1 | 4,653 |
| The same with threshold 24, a base level of 256 MiB and blocks of 16 KiB | 9.6 | 3,897 |
| The same with threshold 16, and value separation from 300 bytes | 10.8 | 2,693 |

In three simultaneous pairs, the chosen variant took 16.3 to 17.4 CPU-seconds to write, against 22.0 to 23.8. Its reads took 11.4 to 12.9 against 12.4 to 13.1, with 64 MiB less
of block cache. Threshold 24 makes reads a third dearer. Value separation would need a scrubber and a purge for Pebble's blob files.

With the real services, in `BenchmarkTakeover` with 30,000 movers, one follower had the new settings and one the old. They wrote 1.98 and 2.38 million keys. That store is a third of the size.

**Wrong guess:** that a file for every table isolates the tombstones. It makes the files of the blobs' rows and of timers dense, so that Pebble pushes them to the last level after every flush.

## Not built

| Option | Why not |
|---|---|
| `O_DIRECT` for a follower's log | A write of 1 MiB with its fsync took 225 µs instead of 509, and one of 32 KiB 130 instead of 140. Followers already reuse their pages and spend 1 s per GB, so this is about 35 CPU-seconds. |
| The same on leaders and small relays | They spend about 3 s per GB, mostly for pages that the virtual machine has never used. But each later read would take 36 µs instead of 3, and a new page too. That moves the cost to the fetch. |
| No copy of an entry in Raft, the change set and the log's buffer | 18, 15 and 19 CPU-seconds. Raft's flow control needs the entry's data when it is proposed. |
| Read rounds every 20 ms while many clients read | About 60 CPU-seconds, for 10 ms more in each of a chat message's reads |
| A slower scrubber | It would find damage later, to save 0.2%. |

Together the changes should remove about a quarter of the table above, not the half that we aimed at. The rest is mostly system calls for bytes and commits that the services ask for, and their garbage.
