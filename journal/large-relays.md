# The store of the largest relays

## Problem

In the [full event](many-hosts.md) the five largest relays cost several times the 12 µs per delivery of the store's benchmark. Their profiles, of 15 seconds each:

| Relay | CPU-seconds | Of which |
|---|---|---|
| The closing one, late in the event | 44.5 | commit loop 11.4, half of it drain backlogs and 1.7 drain rows; compactions 8.8, and 3.9 to write their files; garbage collection 6.5 |
| A destination's leader | 39.4 | 7.2 in compactions that copied values to new blob files; 1.5 reading reference counts in transactions; garbage collection 6.4 |
| The same during the audit, 8 seconds | 18.2 | 7.4 reading payloads |

The earlier benchmark had no drains, no queue, no readers and too few flushes for any of this.

## Method

`go test ./internal/relay/drain -run NONE -bench LargeRelay -benchtime 40000x` gives each mover's payload to 70 of 40,000 mailboxes. In `closing` each mover also starts a drain, so all 2.8 million deliveries are forwarded through the real queue. In `destination` each gets 16 forwards of earlier payloads. Then every message is fetched. Figures are per message: the median and range of three runs, built without cgo. All versions ran at the same time, on four cores each of an otherwise idle 32-core AMD EPYC virtual machine. Each row adds to the row above.

| `closing` | Commit | CPU µs | Wall µs | Bytes written | Fetch, CPU µs |
|---|---|---|---|---|---|
| Before | `7834d03` | 49.2 (48.6–49.8) | 24.7 (24.5–25.4) | 3,656 (3,421–3,730) | 16.7 (14.0–17.8) |
| Shared payloads and their cache | `810e320` | 48.1 (48.0–49.3) | 25.7 (24.6–25.9) | 3,440 (3,426–3,499) | 10.1 (9.9–10.5) |
| Backlogs read before the transaction; cached drain rows | `c951816` | 36.6 (34.9–36.6) | 18.6 (18.1–18.9) | 1,939 (1,926–2,084) | 11.8 (11.5–12.1) |
| Table files per kind of row; no read-triggered compactions | `eba68cd` | 31.3 (30.3–32.1) | 18.9 (18.4–19.2) | 1,235 (1,233–1,280) | 11.6 (11.1–12.1) |
| Fewer row cache lookups, CRC-24 by words, 256 KiB file writes | | 29.5 (29.2–29.9) | 18.2 (17.2–18.3) | 1,257 (1,253–1,315) | 8.6 (8.3–8.8) |

| `destination` | CPU µs | Bytes written | Bytes stored | Fetch, CPU µs |
|---|---|---|---|---|
| Before | 12.8 (11.7–13.8) | 1,203 (1,183–1,246) | 364 | 39.5 (28.8–41.0) |
| Shared payloads and their cache | 10.3 (10.2–11.5) | 711 (709–734) | 149 | 11.2 (10.7–11.4) |
| All changes | 10.2 (10.0–10.8) | 722 (722–723) | 149 | 8.8 (8.6–9.5) |

Peak memory rose from about 490 to 665 MiB for `closing`, and from 460 to 575 MiB for `destination`, with Go's default collector target.

## What each step taught

- **A forward stored its payload again, on both relays.** One payload serves 70 mailboxes, but a forward has one recipient. The payload cache now doubles as an index by content, so an equal payload only gets more references. No digest is stored: a payload that has left the cache is stored again, which costs space and nothing else.
- **Sharing alone did nothing for the closing relay.** It needed the read before the transaction, which also halved the bytes written. The likely reason is that only reads outside transactions refill the cache, so until then each evicted payload was copied for its next forward, and the copy evicted another. I did not confirm that.
- **Reading twice is cheaper than passing results.** The transaction repeats the scan from warm caches, so it needs no check for what changed in between.
- **Pebble compacts files for their tombstones**, and the queue's tombstones shared files with mail. In single runs with 100,000 movers on a busy machine:

| Setting | Bytes written per delivery |
|---|---|
| Pebble's defaults, blob reference depth 100 | 2,444 |
| No tombstone or read compactions, unlimited depth | 1,529 |
| Tombstone compactions kept, but files split by table | 1,492 |
| The same, with 16 L0 sublevels and a base level of 128 MiB | 1,360 |

  The split was chosen, because scans of the queue and the erasure of addresses rely on those compactions. The last row would make every mailbox scan seek in twice as many files. The depth is 300, not unlimited, so that small blob files are merged in the end.

- **The first limit of the payload cache was an eighth of the whole store.** A relay with 10 million deliveries queued then peaked at 478 MiB, and at 678 MiB in a run with the machine and its disk overloaded. The limit now follows the message rows alone, and writes stall at three memtables instead of four.

## What is left

The closing relay's commit loop has no dominant part: in a profile with 25,000 movers, inserting into the memtable was 22% of it, the overlay 14%, sharing payloads 10%, and finding mailboxes and drains 15%. A forwarded delivery inserts a message row, a queue row, its tombstone and two reference counts. A queue entry that names a range of UIDs would remove all but the first for a backlog; it was not built.

In the next full event, three minutes after the closing relay was restarted, its commit loop was still saturated: 10.8 of 15 seconds on a host with 19% steal time. Loading the state of mailboxes that had had no mail since the restart took 3.3 s, backlogs 2.3 s, and garbage collection 10.2 s on other threads. Backlogs had fallen from half of the loop to a fifth, but cold mailboxes are still read inside transactions, at random. Loading all states in key order after a start should be several times cheaper; it was not built.

The benchmark's store is a tenth of those in the event, and it is not replicated.
