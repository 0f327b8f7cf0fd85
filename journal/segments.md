# Segment files as the log and the home of mail

## Problem

With Pebble alone, mail was written twice on one node (log, then blob file) and four times on each of three (the Raft log was a second Pebble database). Pebble also takes damage at the end of its log for a crash, so one flipped bit lost confirmed mail silently; see [damage.md](damage.md).

[payload-storage.md](payload-storage.md) had rejected a file of our own, because the payload had to be durable before the row that points at it: two fsyncs in sequence. That cost disappears if the file also holds the rows, and so is the log.

## Design

A change set is one record: rows, then blobs. Pebble runs without a log, and each batch writes a cursor into the segments, so whatever Pebble has flushed says where replay starts. Where a blob lies is a row that each node derives for itself. Nodes can therefore collect and repair independently, and a snapshot is still a set of hard links.

- **Checksums per 4 KiB block, seeded with the blob's ID.** A range is one read. The checksum is computed once, on the leader, and is copied unchanged by followers and by the collector, so no copy can launder damage.
- **A start begins a new segment.** Nothing is ever truncated, and a backup can share the last file.
- **Live bytes are counted by a scan of the location rows,** not kept per segment. Keeping them needs a read per deleted blob on every node, and has to survive crashes.
- **Readers do not pin files.** A read that fails looks the location up again. Generations of readers were the first plan, and were not needed.

## Measurements

The machine was shared, with a load of 25 to 300 on 32 cores, so wall times mean little. Each figure is CPU time in three alternating runs.

`BenchmarkBlobs` in `store`, one node; a transaction has a 64 KiB blob and 50 counters:

| | CPU µs per transaction | Bytes written per blob byte | MB/s |
|---|---|---|---|
| Pebble's blob files, `c012983` | 699, 738, 697 | 2.02 | 164, 116, 142 |
| Segments, `c645320` | 580, 619, 586 | 1.02 | 122, 94, 122 |
| With overlapping groups, `3f5388e` | 602, 618, 604 | 1.02 | 119, 112, 115 |

`BenchmarkRequest` in `replica`, all three nodes together; a request is a view and a blob:

| CPU µs | Idle second | One client, 2 KiB | Eight, 2 KiB | Eight, 64 KiB |
|---|---|---|---|---|
| Pebble's blob files and Raft log | 32,600, 37,700, 37,000 | 3,602, 3,181, 3,089 | 1,514, 1,986, 1,808 | 5,572, 5,221, 4,739 |
| Segments | 31,500, 37,800, 31,600 | 3,408, 3,309, 2,629 | 1,848, 1,935, 1,730 | 2,644, 2,574, 2,291 |
| With [fewer Raft messages](commit-cost.md) | 20,600, 18,700, 20,200 | 3,212, 2,068, 2,445 | 1,228, 937, 1,003 | 2,110, 1,484, 1,681 |

Segments halve the cost of bulk data on three nodes, and save 17% on one. They do nothing for small commits, which cost an fsync either way. One node's throughput in this benchmark fell. Half of its commit time is Pebble's skiplist; the likely cause is that blobs no longer fill the memtable, which therefore grows to many more rows.

## What it costs

Rows are dead weight in a segment once they are flushed. In a tenth of the surge on 21 machines the relays stored 1,109 bytes per delivery, against 770 before, because a file is collected only when it is at most a third live, and the newest one never. Collecting at 85% would meet the old figure, by copying nearly all mail once more. The threshold follows the free space instead.

Removing deleted mail within a day rewrites every file that holds any. The worst case is the whole store, once a day.

## Tried and left out

CPU µs per write and fdatasync, three runs, ext4 without a journal. The first two columns include a sleep of 1 ms.

| | 2 kB | 30 kB | 256 KiB |
|---|---|---|---|
| Append | 486 to 559 | 503 to 840 | 509 to 656 |
| Append, and overwrite `HEAD` | 479 to 580 | 530 to 592 | |
| Append after `fallocate` | 417 to 502 | 481 to 543 | |
| Overwrite zeros that were written earlier | 493 to 528 | 444 to 464 | |
| `O_DIRECT` | 360 to 422 | 366 to 390 | 366 to 432 |

`HEAD` is free within the noise. `O_DIRECT` saves a quarter, but mail is read back within seconds, and would then come from the device. It also needs padding, or rewrites a sector that holds confirmed data.

Pebble's value separation is off for new rows, so that the daily compaction leaves nothing behind. Large rows therefore cost memtable, flush and compaction on every node. Listing a run's log by table showed that rows were two thirds of it; their owners moved most of those bytes into blobs.

Zeros ahead of small writes were adopted later, after a quieter measurement; see [runtime.md](runtime.md).

## Verdict: segments against Pebble for mail

Both designs were on main: Pebble's blob files up to `c012983`, and segments from `c645320`.

| | Pebble | Segments |
|---|---|---|
| CPU µs per 64 KiB on one node, median | 699 | 586 |
| The same on three nodes | 5,221 | 2,574 |
| Eight clients with 2 KiB, three nodes | 1,808 | 1,848 |
| Bytes written per byte, one node | 2.02 | 1.02 |
| MB/s on one node, median | 142 | 122 |
| The prototype's CPU time per delivery | 18% more | |
| The prototype's cold fetch, µs per delivery | 135 | 28 |
| Stored bytes per delivery | 770 | 1,109 at first; 857 in a fifth of the surge at eebe105 |
| Damage at the end of the log | Silent loss | Reported |

Segments win on CPU time for bulk data, on reads of a range and on damage. They lose on space, and are code of our own to test.
