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

In the next full event, three minutes after the closing relay was restarted, its commit loop was still saturated: 10.8 of 15 seconds on a host with 19% steal time. Loading the state of mailboxes that had had no mail since the restart took 3.3 s, backlogs 2.3 s, and garbage collection 10.2 s on other threads. Backlogs had fallen from half of the loop to a fifth, but cold mailboxes are still read inside transactions, at random.

The benchmark's store is a tenth of those in the event, and it is not replicated.

## A cold start

In the third full run, the queues needed 6 minutes to recover from that restart.

| Option | Result |
|---|---|
| Each batch reads its cold recipients before its transaction | Not built. The reads would leave the commit loop but stay random, and every caller of `Deliver` would need them. |
| Load all states before serving | Not built. It lengthens each outage, and costs a quiet relay 250 bytes per account. |
| **After 2,048 misses, load all states in key order while serving** | Chosen. |

A page of 16,384 states is read from a snapshot on three goroutines, and inserted by a transaction. A state that changed in between must not be inserted: it would reuse a UID, or accept mail for a retired account. Every such change already touches the cache's key, so the cache records the keys touched since the page began, and skips them.

`go test ./internal/relay/drain -run NONE -bench LargeRelay/restart -benchtime 90000x` reopens the closing relay's store when 70% have moved, and measures the next 3%, which is 2.1 deliveries per mailbox. The four variants of `0604042` ran at the same time, on four cores each of an otherwise idle machine. Figures are µs per delivery, as the median and range of three runs:

| Preload | `GOGC` | Wall, after the restart | CPU, after the restart | CPU, before it | Peak MiB |
|---|---|---|---|---|---|
| no | 40 | 59.8 (56.6–68.2) | 83.0 (81.6–93.0) | 28.2 (27.8–29.1) | 529 |
| yes | 40 | 32.9 (32.5–40.2) | 70.5 (69.5–91.8) | 28.0 (27.5–28.3) | 526 |
| no | 150 | 58.9 (58.1–68.3) | 81.7 (78.6–90.8) | 27.1 (25.8–27.2) | 890 |
| **yes** | **150** | 33.7 (31.5–38.4) | 72.2 (69.0–84.9) | 26.7 (25.7–27.1) | 907 |

The preload by itself gives 1.8 times the throughput after a restart. I had expected key order to be several times cheaper, too. In a profile with 150,000 accounts on a busy machine it still took 66 µs per mailbox, most of it to position an iterator in every level, so the gain is mostly from leaving the loop. In that profile, cold reference counts were 17% of the loop, and cold payloads 11% of all CPU time, outside the loop. Neither is preloaded.

## Garbage collection

The collector's target was 40% on every heap above 192 MiB, for the sake of [idle connections](imap.md). In profiles of the event and of a rehearsal, collection was 15% to 28% of the CPU time of the closing relay and of leaders. A heap above 384 MiB whose size is allocated every 15 s, twice in succession, now gets 150%. In the table above that target by itself saves 4% to 5% of the CPU time before the restart, and takes 1.7 times the memory. The event's heaps have more pointers, so it should save more there; that is not measured, and neither is the switching rule under load.

The closing relay had also run 8 threads on 4 cores, because setting `GOMAXPROCS` stops the runtime from following the affinity mask. The count is now limited by the mask. Its gain is not measured.

## Three-node relays

Their nine processes used half of the event's CPU time. In a profile of `vostok-short` at half its size, messages, fsyncs and wake-ups were about a third of a leader's time and over half of a follower's. I tried three ways to have fewer:

- **Paced groups** (`5277b15`): a busy store starts a group every 10 ms, or at once for chat.
- **Paced reads** (`6bacdea`): a busy leader confirms reads every 5 ms, or with a write.
- **A deferred commit index** (`8aa7d66`): Raft follows each commit with an empty append, which each follower answers. It now stays in the buffer until the next message.

The test was `vostok-short` with 6,000 accounts, 200 contacts on average, 30 relays, 40 chat messages per second, and one wave of 22 s without bursts, 70% of it to one three-node relay. All five variants ran at the same time on six cores each, which was too few: chat took up to 2.8 s at p99. The figures are the CPU-seconds of the three nodes:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| None | 24.6 | 18.2 | 20.4 |
| Paced groups | 24.7 | 18.7 | 19.9 |
| Paced reads | 24.8 | 18.6 | 20.6 |
| **Deferred commit index** | 23.7 | 18.1 | 19.8 |
| All three | 24.3 | 18.4 | 19.6 |

Only the deferred commit index gained in every run, by 1% to 4%, and it stays. The pacing was removed. All changes together, with 16,000 accounts on 100 relays, gave 5,920 (5,863–6,010) deliveries per relay CPU-second against 6,147 (6,019–6,189) before, in three alternating runs. Five of those six waited 318 to 698 s for the host's cores, so I take that as no gain.

**Wrong guess:** that pacing had saved a quarter. One pair of runs on a shared machine showed that, but the second was overloaded, and a process that waits for a core forms larger groups by itself. Chat also ends the wait of a group, so the rate falls less than the interval suggests.

**Wrong guess:** that the Raft log's compactions cost much. For 804 MB of entries they wrote 0.8 MB, since entries stay in their blob files. Each entry is written four times, though: to the write-ahead log and a file of both databases. All file writes were 6% to 12% of a follower's time locally, and 18% in a rehearsal on many machines. Turning off the store's write-ahead log would save less than a third of them, and change how a node recovers. It was not built.

The other relays' profile is flat: transactions 10%, write-ahead log and fsync 11%, TLS handshakes 13%, DKIM signatures 5%. So the cost per delivery probably stays above 1.5 times that of `flood`.

Without the pacing, `flood` is unchanged: 9,504 (9,259–9,692) deliveries per relay CPU-second at `c00c66b`, against 9,561 (7,389–9,621) at `07c74a7`, in three alternating runs. The earlier figure of 8,875 differs by the machine, not by the code.

## Repeated copies of an update

The event had 683,806 further copies of one update in one mailbox, 0.5% of its deliveries. Without faults, `vostok-short` has 0.14% (1,556 to 1,593 of 1,112,136), and without its bursts of three changes 0 or 1 of 211,905. The likely path is a user who moves from A to B and then to C: A forwards its whole mailbox to each new target, and B forwards its copy to C too. Only a second forward has a delivery record, so C keeps both. I did not separate the share that the event's faults caused.

A record for every first forward would add a row to each of them, to save one in 200 deliveries. A cannot leave the forwarding to B, which may be dead. So the copies stay.
