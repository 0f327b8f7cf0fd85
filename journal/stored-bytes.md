# The closing relay, stored bytes and peak memory

## Problem

The whole surge stored 851 bytes per delivery against a target of 770, and delivery IDs have since added an estimated 46.
Its largest node took 1,630 MiB against 1,536.

## The closing relay

```
go test ./internal/relay/drain -run '^$' -bench LargeRelay/surge -benchtime 350000x
```

That is the relay at full size without its network: 350,000 draining accounts get 24.5 million slices, and forward all.
It stored 302 bytes per slice, where the whole surge had 307. Each row is one run on four processors of a loaded machine, and adds to the row above.
About 0.5 µs is the benchmark's own.

| Per slice | CPU µs | Wall µs | Bytes written | Peak MiB |
|---|---|---|---|---|
| `66e3708e` | 17.6 | 16.3 | 1,542 | 1,189 |
| The indexer as a flow of its own (`b9c5f68b`) | 17.5 | 9.0 | 1,458 | 1,201 |
| The indexer with the priority of chat (`50ff2e30`) | 10.8 | 8.6 | 1,221 | 1,152 |
| The queue's entries as blobs from 2 KiB (`615c7be8`) | 9.5 | 8.4 | 521 | 1,151 |
| Overlapping cache misses (`e0f6a840`) | 6.7 | 4.9 | 503 | 1,241 |
| The same again | 6.1 | 4.1 | 519 | 1,250 |
| The four minutes after that run | 0.7 | | 137 | |

After those minutes the store has 154 bytes per slice, of which 121 are key packets and payloads. The load differed between the runs, so the wall times mean little.

- **The journal overflowed under load.** The indexer had one turn among 256 senders. Past the limit each slice wrote a run and a header row, which made
  the relay slower just when it was behind. My first fix gave each step a new flow, and changed nothing: so does every sender without debt.
- **Forwards went through Pebble.** An entry with one payload and 35 key packets has 5 kB, below the 8 KiB from which it was a blob. The tables had 3.1 GB, most of it deleted entries.
- **A lookup in `keytable` waits for three cache misses in turn:** slot, entry and key. That took 1.3 µs, twice per slice. A batch now loads each of the three for 64 keys in one loop.
  The indexer walks 32 mailboxes' chains in step for the same reason.

The benchmark saturates the store. In the surge this relay gets a third of that rate, so the first gain applies only to its backlogs.

## Small relays

A small relay wrote its whole arrival, with the held uploads, into the first of its segments of 64 MiB, and live mail after it.
Segments now grow with the log from 4 MiB, so data of one age dies in whole files (`5fec16d4`). The collector also copies at 50% instead of 33%.
It waits while deletions go on, since each removal costs a flush, and counts blobs less often while it finds nothing.

Ten small relays of `surge-one-machine` ended with 131 MB instead of 158, in one run each, with other changes between them.
The scenario as a whole still stores 911 bytes per delivery, because its replicated relays never reach the 256 MiB that they keep as their log.

## What is left

Bytes per delivery in `scenarios/flood`, whose small relays are those of the surge at a seventieth of their size:

| Small relays | Bytes |
|---|---|
| Payloads and key packets | 377 |
| Pebble's tables, mostly records | 58 |
| Rows in the log: records, journal, runs and others | 50, 18, 12, 20 |
| Deleted uploads | 35 |

Scaled to the whole surge, I estimate 760 to 800 bytes at the end of its window. **That is not measured.** The daily purge then removes about 100 more.

| Option | Estimated gain | Why not |
|---|---|---|
| Store a forwarded payload once with its direct copy | 63 | As a shared blob, it adds a second read to the fetch of every slice on the large relays. References between packs need counts in the collector. |
| Collect at 80% | 50 | It copies 31 GB that the purge copies anyway, but inside the peak. |
| Omit the constant bytes of key packets, and repeated senders | 23 | A change of the pack format |

## Memory

The collector's percentage allowed a headroom of 256 MiB, and the runtime keeps another tenth of its goal in free pages. A soft limit of
1,400 MiB replaces both (`0cf41fd4`). It rises with the live heap, whole stacks and fragmentation, so that a headroom remains.

That headroom was first half the memory with pointers, as before. In an overloaded surge at `e8142287`, that rule had cost leaders with 50,000 connections 34% of
their time. It is now all of that memory (`1157a8b1`), so such a relay takes more than 1,536 MiB instead of thrashing.

A holder on one node peaked at 1,386 MiB in one run of `BenchmarkBacklog` with 32 million deliveries: it took 80,000 uploads, and had released a third of them when I stopped it.
It had no mail of its own and no connected devices, so the largest node of the whole surge remains to be measured.

That run showed another cost. Its destinations had been down, so the holder queried the IDs before it sent them, and each query decodes the whole mailbox.
With 4,000 mailboxes of thousands of updates each, that was 98% of the destinations' time. A mailbox in the surge has 70 updates on average. I did not change it.
