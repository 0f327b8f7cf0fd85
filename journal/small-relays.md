# Fixed costs, allocations and stored bytes in the whole surge

## Problem

At `56fe1e15`, `scenarios/vostok-surge` passed with 10,573 relay CPU-seconds against a target of 5,630. Its largest node took 1,655 MiB against 1,536,
and it stored 856 bytes per delivery against 770. The small relays shared seven machines. These are the CPU-seconds in its profiles. Each sample
counts for the first row that matches, so Pebble's row has reads as well as compactions.

| Cause | 296 small relays: arrival | Hold | Release | Ten large nodes: arrival | Hold | Release |
|---|---|---|---|---|---|---|
| Garbage collection | 49 | 25 | 128 | 120 | 26 | 376 |
| Stack growth | 25 | 10 | 52 | 33 | 10 | 27 |
| Handshakes | 149 | 28 | 117 | 344 | 74 | 61 |
| Fsync | 118 | 78 | 207 | 30 | 21 | 49 |
| Writing the log | 53 | 19 | 244 | 72 | 14 | 77 |
| Transactions, and applying rows | 119 | 47 | 423 | 89 | 34 | 387 |
| Socket reads and writes | 116 | 66 | 298 | 122 | 74 | 211 |
| Scheduler | 110 | 70 | 265 | 91 | 57 | 130 |
| Scrubber and collector | 12 | 15 | 38 | 9 | 2 | 51 |
| Pebble | 30 | 17 | 144 | 61 | 34 | 403 |
| Records | 148 | 40 | 187 | 180 | 34 | 52 |
| Holder | 2 | 6 | 103 | 8 | 15 | 208 |
| Queue, batches and frames | 65 | 45 | 373 | 17 | 19 | 200 |
| IMAP, HTTP, Raft's messages and other | 211 | 88 | 226 | 547 | 172 | 392 |
| **Sum** | 1,206 | 553 | 2,806 | 1,722 | 586 | 2,622 |

Another 1,070 are in no profile. They include the runtime's monitor thread, which `perf` put at 3 to 5% of a small relay. The window had
1.1 million commits, 4.9 million link requests and 58 million context switches. No single cause is above an eighth of the whole, so no single change comes near the target.

## Method

Variants ran at the same time on one otherwise idle machine, with 40 relays, 14,000 accounts, about 600 movers and 12 chat messages per second.
Two variants that do the same work then agreed within 2%, where consecutive runs differed by up to 24%. Earlier comparisons of runtime settings lacked that resolution.

## Changes

| Change | Its own gain |
|---|---|
| A timer slack of 8 ms instead of 2 on one processor | **3.3 to 6.6% of the CPU time** in six pairs of runs, and 11 to 14% of the context switches. The median chat latency stayed at 18 to 22 ms. With 20 ms the gain was 2.7 to 8.1%. |
| [The payload is compressed](update-format.md#compression) (`86b0e44d`) | 6% of the bytes sent and stored in a flood of 100 relays: 486 to 455, and 520 to 489. |
| Goroutines of link requests and queue attempts are reused (`cfe5c6a3`) | Stack growth on the small relays of that flood fell from 1.3 to 1.0 of 39 CPU-seconds. The total did not show it. |
| A relay stays busy between bursts, and has one late commit per slot instead of three | Commits of the small relays, with a hold of 95 s: 2,196 to 1,971 in the arrival, and 2,669 to 2,084 in the release. One run each. |
| `Run` uses the refresh of a send in progress | One IMAP command per chat message: 3,622 to 3,293 for 342 messages, and 606 to 509 read rounds of Raft. |
| Rate limits are keyed by a hash | The closing relay's heap had 110 MB of batches that we attribute to these keys: an address is a part of its batch's text. The maps of a leader had 35 MB with pointers. Not measured afterwards. |
| Commits keep buffers of 8 MiB instead of 2, and the holder's rounds read no positions | These were up to 5.1 and 1.5 of the 54 GB that a leader allocated in the release. Not measured afterwards. |
| Pings (`922ece72`) and polls of record relays go at common times | The surge had 280,000 probes and 510,000 polls, each with a timer of its own. Not measured afterwards. |
| The headroom above 1,400 MiB is 128 MiB less | The soft limit at a leader's peak falls by about that much, for more collections. Not measured afterwards. |
| The collector copies files at two thirds live instead of half | By our estimate a leader's log of the release is 54% mail, so this frees about 70 bytes per delivery, for 0.5% more CPU time. Not measured. |

**The slack.** The monitor thread takes the processor from a system call that lasts for two of its polls, and starts another thread. With 2 ms that was
often within one commit. The price is that a relay on one processor may handle input or a timer up to 16 ms late.

**Both slot schedules mistook a burst for the end of a quiet time.** Holders write every 5 s and senders every 3.5 s, and a relay counted as quiet after 0.8 and 3.5 s.
The first requests of most bursts then had a commit each. A trace of which caller caused each commit showed that, and no profile did.

## The flood

`scenarios/flood` with the seed 940417, in three alternating runs on 32 otherwise unused cores. All passed. The later commit also has the other changes of its time,
such as shared record relays, which alone halved the commits.

| Median (range) | `8252bf8` | `8ee8272c` |
|---|---|---|
| Deliveries per relay CPU-second | 7,133 (5,930 to 7,220) | 10,338 (9,705 to 10,449) |
| Stored bytes per delivery | 647 (647 to 660) | 565 (562 to 573) |
| Commits in the release | 58,009 | 18,398 |
| Context switches in the release, millions | 2.07 | 1.00 |

That is 1.45 times, against a target of twice.

## What failed

| Option | Result |
|---|---|
| Twice the collector's headroom | −0.5 to 2.0% in six pairs |
| `MADV_HUGEPAGE` on the heap after each collection | −1.0 to 2.6% in the four undisturbed pairs |
| The same with `MADV_COLLAPSE` | 1.2 to 4.2%. Only a third of the heap stayed in huge pages. Left out, because the effect on a large node's memory is unknown. |
| `MADV_COLLAPSE` on the program's text | The kernel mapped no huge page of a file that had been written in small blocks. |
| Fewer compactions | In `BenchmarkSurgeRows`, a level 0 threshold of 16 and a base level of 2 GiB halved the compacted bytes. That saved 12% of the CPU time, and left 1,332 MiB instead of 983. |
| Separate files for the journal and the receipts, or no compactions for dense tombstones | 10% and 1% fewer compacted bytes, and no less time |
| A longer `federation.batch_delay` | Not built. It would save an estimated 7% in the flood, whose hold of 5 s allows no alignment, and 0.3% in the surge. |

**Wrong guesses:** that idle timers matter. A small relay with chat woke for one 0.3 times a second, and 7 commits in the same 43 s cost far more. Nor do the simulator's status requests: they are 0.3%.

## What the profile shows next

The estimates are for the whole surge.

| Part | CPU-seconds | What would remove it |
|---|---|---|
| Chat: 156,000 messages at about 8 ms | 1,250 | Each has a `NOOP`, a submission, a batch, a push, a query and two commits, on sleeping processes. The query could be a push, and the `NOOP` a condition of the submission. |
| Commits of small relays | 700 | Record writes that wait longer, which slows a move |
| Pebble's compactions and flushes | 400 | Journal rows and receipts as blobs, which changes the store's format. A receipt lists 2 kB of domains. |
| Garbage collection on the leaders | 400 | The holder decodes each upload 2.6 times, into 24 kB with pointers. Raft copies each entry. |
| New pages for the log of small relays | 250 | Only fewer bytes |
| Online movers | 250 | Each lists its uploads and reads six records about ten times during its release. |

Together these would leave about 7,000 CPU-seconds, so **the target needs more than this list.** In the flood, handshakes remain 29% of the small relays' time.
