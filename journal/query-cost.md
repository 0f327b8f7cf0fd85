# The cost of a delivery query

## Problem

In the [surge on 500 machines](thousand-machines.md), answering queries took 10% of the slow leader's CPU time. A query decoded its
mailbox from the oldest entry until it had found its IDs, and all of it for an absent one. `BenchmarkFindDeliveries` had not shown that, because its mailboxes have 20 entries.

## Steps

`BenchmarkFindDeliveriesByMailboxSize`, in CPU µs per query for a stored ID and for an absent one. Each row is one run on a loaded machine.

| Entries per mailbox | 400 in the journal | 1,000 in the journal | 1,000 in runs | 20,000 in runs |
|---|---|---|---|---|
| `cc416306` | 182, 241 | 428, 600 | 77, 83 | 392, 576 |
| Search a run's bytes for the IDs before decoding it, and compare only the IDs in the journal | 110, 101 | 244, 232 | 37, 15 | 45, 43 |
| A hash table of the journal's slices | 9, 5 | 8, 5 | 34, 10 | 47, 38 |

**Wrong guess:** that decoding was the cost. During a surge the mail is in the journal, where a mailbox is a linked list, and each
entry cost a cache miss of 250 ns.

The table takes 9 to 12 bytes per slice, on top of 24 and within the journal's limit. It also slows a delivery: 3.2 to 4.3 µs against
3.0 to 4.0 in five alternating runs of `BenchmarkDeliverSlices/typical`, a median of 0.2 µs more. That pays from one query per 1,000 deliveries, and the surge had one per 41.

## Not built

| Option | Why not |
|---|---|
| A row per delivery ID | It is the row per delivery that [the journal](mailbox-index.md) has removed. |
| A cache of sorted IDs for large mailboxes | Runs now cost 2 ns per entry, which equals the rest of a query at 10,000 entries. The cache would have to follow alias IDs, imports and older snapshots, and an error would repeat mail. |

So the cost still grows with the runs of a mailbox. Unfetched chat has one run per message.

The hash table was later replaced by [adjacent blocks and a Bloom filter](takeover-cost.md).
