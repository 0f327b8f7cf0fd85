# The cost of a takeover, and of the mailbox journal

## Problem

In the [sudden death](sudden-death.md) a mover cost the relays 109 ms and 101 queries, against 11 ms and 2 on unloaded relays. No benchmark on one machine
had a large relay, so `BenchmarkTakeover` in `test/backlog` has two, as real processes with 350,000 mailboxes each. One is the standby for the movers of a holder
that has delivered for an eighth of them, and died without a report. It queries 400 deliveries per mover, and sends those that are absent.

All figures below are from four cores of a busy machine, which all eight relays and the load share. **Each run of that benchmark was made once,** with 16,000 movers.

## Where the time goes

| | `013c8072` | `a68e9362` | `4cb38678` |
|---|---|---|---|
| CPU ms per mover: the successor | 9.7 | 5.8 | 6.0 |
| The other large relay | 1.9 | 1.5 | 1.2 |
| All relays | 18.5 | 10.0 | 10.0 |
| The successor's CPU-seconds: arrival, release, sync | 42, 87, 27 | 37, 35, 20 | 37, 38, 21 |
| Seconds from the last arrival to the last update | 196 | 70 | 68 |
| IDs that the successor is asked about, or asks about, per mover | 748 | 460 | 459 |
| Leases, and release rounds, per mover | 2.06, 5.3 | 0.88, 2.0 | 0.88, 2.0 |
| Pebble scans on the five small relays, per mover | 255 | 80 | 80 |

The later columns include other work on the holder and the store. At `4cb38678` the successor's 92 CPU-seconds were 21% lookups in its own mailboxes, 15% TLS handshakes, 14% system calls, 6% the commit
loop and 6% uploads. At this size a mailbox is asked about only four times, so 59 of the 82 local IDs per mover still read a mailbox. With 140,000 movers the estimate is 24.

What a failover still asks is 400 IDs before sending, 16 from the device, and 47 for the deliveries that the queries found. The last would end if the holder kept their
positions as receipts. That needs further state in an upload's row, and was not built.

## Queries

**Refused queries were the largest cost.** A destination answers 131,072 IDs a second, and refused whole requests beyond that. The holder then left that relay out of the lease of each
upload in the request, and came back a round later with a new claim, new queries and a further report. It now waits for the rate, with the same token bucket at half of the burst (`39fa173a`).
That is the whole fall of queries, leases and rounds in the table. Faster lookups alone would have made it worse.

**An absent ID is answered from a Bloom filter** (`b6dd58f4`). It had cost the account's row, the header, and a scan of the runs.

| Option | Result |
|---|---|
| A row per ID | Not built: it is the row per delivery that [the journal](mailbox-index.md) has removed. |
| A filter of the whole store, built at the start | Not built. It delays each election, and three years of fetched IDs do not fit. |
| An exact table from ID to UID | Not built: at least 4 bytes for each of 25 million IDs. |
| **A filter that only grows, and covers a mailbox after its first absent answer** | Chosen. |

[The earlier objection](query-cost.md) to a cache was that it must follow aliases, imports and older snapshots. A set that never loses an element is right for every snapshot and after every rollback, so only
additions need a hook. A transaction that began before the filter was created adds nothing to it, so no query uses a filter until those have ended. A mailbox that stops taking mail leaves the
filter for good. A relay creates a filter only after enough lookups to pay for it, from 1 KiB up to 32 MiB, and drops one that is full.

`BenchmarkFindDeliveriesByMailboxSize/1000`, in CPU µs per query, in three runs side by side:

| 1,000 entries per mailbox | In the journal: stored | Absent, including the covering | In runs: stored | Absent |
|---|---|---|---|---|
| `da819b83` | 9.0 to 9.8 | 4.3 to 5.1 | 25 to 28 | 13.6 to 15.0 |
| `aea3ad9e` | 48 to 52 | 8.7 to 9.6 | 21 to 22 | 0.46 to 0.55 |
| Following a tail block by block, one run | 34 | 10.6 | 24 | 0.39 |

So a stored ID still scans its mailbox, at 2 ns for each entry in runs. In the longest tail that the journal allows, it is **over three times dearer than before**; the next section has the reason.

Smaller steps:

- A request for 1,024 mailboxes or more reads them in key order with one iterator per table (`aea3ad9e`). With 2,048 of 150,000 mailboxes, a stored ID fell from 47 to 35 µs. With 16 to 256 it gained nothing.
- The check for damaged blobs read Pebble for each stored answer, which was 20 of the surge's 9,147 CPU-seconds. It now uses the row cache.
- The holder builds its queries without unpacking the groups, and one request has up to 32,768 IDs, so each of 300 relays gets a quarter as many. Not measured alone.
- A former relay searches only the backlog of a drain, unless its whole stream lags, and does so within the processor share of queries. Not measured alone.

## The journal

In the full surge at `dd6e3e5e`, the journal's hash table of IDs took 46 CPU-seconds, and following the linked lists for indexing 69. The relays wrote 12 million runs for 167 million slices, each with a header row.

| Change | Gain |
|---|---|
| A mailbox's slices are adjacent in blocks of 2 to 16, and the hash table is gone (`a6f395bd`) | `BenchmarkDeliverSlices/typical`: 3.52, 3.52 and 3.31 µs fell to 3.18, 3.15 and 2.87. With 200,000 mailboxes it was noise: 4.5, 4.9 and 5.1 against 4.9, 4.1 and 3.8. |
| An update takes 32 bytes instead of 56, and the indexer prefetches headers (`d273eb08`) | Together with the blocks, one run of `full-batches` against a hash table with prefetching: 6.17 to 5.67 µs, and 12% fewer runs. |
| A backlog waits up to 5 s for the indexer while the journal is nearly full (`4cb38678`) | In a test with 4,000 slices, under 200 runs instead of 3,346. |
| A burst is indexed when it grows by under 1/256 in 20 s, not 1/24 (`4cb38678`) | One pass instead of two or more, for a burst with stragglers. |

The last two are not measured at full size. The profiles suggest that 2 million of the surge's runs were single slices that an overflowing journal had bypassed after restarts, and that 2.5 million came from a second
pass for the last 5% of the updates. The second change keeps a steady flow in the journal for 85 minutes instead of 8, within the same memory.

The blocks trade queries for deliveries: a slice is a third of a microsecond cheaper, and a stored ID in a tail up to 25 µs dearer. The surge had one query for 130 slices, and most tails are far shorter.

**Wrong guess:** that the lookups made a takeover slow. They were a seventh of the successor's time in the first profile.
