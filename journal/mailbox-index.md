# The mailbox index

At 7266670 a delivery was a row at a random key, with its key packet, plus two rows per payload. `BenchmarkDeliverSlices` stores a million slices, four per payload, and includes generating them, indexing and compactions. The machine was shared and heavily loaded, so only large differences mean anything.

| Step | CPU µs per delivery, 5,000 mailboxes | Bytes written per delivery |
|---|---|---|
| 7266670 | 14.3 | 1,056 |
| Journal and runs, with key packets in the entries; blobs still in Pebble | 7.2 | 1,083 |
| The same with blobs in segments (3 million slices) | 8.6 | 1,222 |
| Key packets and senders in the pack | 5.1 (in memory) | 467 |

Three alternating runs each, after the last step:

| | 7266670 | Now |
|---|---|---|
| Store, 5,000 mailboxes, µs | 11.6, 15.2, 10.1 | 6.8, 7.7, 4.6 |
| Store, 200,000 mailboxes, µs | 20.6, 26.0, 20.0 | 11.6, 13.4, 113.8 |
| Fetch and assemble, 5,000 mailboxes, µs | 24.5, 21.9, 22.6 | 12.1, 13.7, 14.7 |
| Fetch and assemble, 200,000 mailboxes, µs | 42.0, 36.5, 42.3 | 22.6, 24.0, 20.8 |

The run of 113.8 µs was not profiled. By reading, a page of the preload whose snapshot outlived the cached journal read that journal again for each of its mailboxes. Such rows are now read once and kept briefly.

## Readers

Readers use snapshots, and the tails are in memory. Removing a mailbox's entries when they are indexed would hide them from a reader whose snapshot lacks the run. Hooks for rollback and for the end of each view would have tied the index to the store. Instead the memory is only a cache of the journal: a reader takes the journal's bounds from its own snapshot, a transaction drops whatever lies beyond its bounds, and what the cache lacks is read from the store. Recovery is the same code as a cache miss. The model test reads old snapshots, and rolls batches back.

## Where key packets go

They were first in the entries, so that deleting a slice erased the only means to decrypt it. Each was then written four times: log and table, for the journal and for the run, 164 bytes of journal per delivery in a flood. In the pack they are written once. The price is that a deleted slice's ciphertext stays, without its address, until its pack's last slice is deleted. Rewriting packs daily would have cost what the change saves.

Packs are 16 KiB, not a whole batch, because one dormant recipient keeps a pack for three years.

## Reads that were removed

From a profile of a tenth of the surge, in CPU seconds of 2,130:

| Read | Cost | Now |
|---|---|---|
| The account, for each request's login | 12.7 | A small cache |
| The account, at each wake-up, for a suspension | 12.7 | A set of the accounts that were restricted since the start |
| An iterator over the runs, at each wake-up | 13.2 | The state row of a connected mailbox says that no run is newer |
| The journal's map, per delivery | 7.2 | The state remembers its slot |
| The drain's state, to see whether it needs signed updates | 2.6 | One count per batch |

The target of 1 to 2 µs is not met. What remains per delivery is one lookup of the mailbox's state, which misses the CPU's caches, the bytes of the payload, and with many mailboxes a run for every few slices.

## Pointer-free state, and packs that are collected

In the whole surge at 7d59be1 the closing relay limited the rate (`surge.md`): 30% garbage collection, Pebble scans
to rebuild evicted mailbox states, and 17.7 million runs for 19.7 million slices. The sections above describe that design.
bccbf23 changed all of the following at once, so **the gain of each part alone was not measured**.

| Change | Cause that it removes |
|---|---|
| Headers and drain routes in `keytable`: paged arrays without pointers, never evicted | Marking 350,000 states in each cycle, and a scan for each miss |
| A header row apart from the devices, written with each run | A scan of the runs to find the next UID |
| 16 bytes per slice in memory; indexing when the journal is full or has stopped growing, not after 2 minutes | Runs of one entry |
| One call of the forwarder per batch, with reused buffers | Allocations per forward |
| Packs of 256 KiB without a reference per slice, rewritten 3 hours after a deletion | Deleted ciphertext that stayed for as long as one dormant neighbour |

Entries keep their original offsets, and one relocation row per rewritten pack translates them. The collector therefore
never needs to find the other mailboxes of a pack. The earlier guess that rewriting costs what packs save ignored that
it can wait until a burst is over.

Single cluster runs, of different sizes and with many other changes between them:

| | Whole surge, 7d59be1 | A fifth at the full rate, after bccbf23 |
|---|---|---|
| Slices stored | 167.6 million | 33.5 million |
| Runs | 53.1 million | 0.67 million |
| Slices per run | 3 | 50 |
| Pebble scans in the release | 12.8 million | 0.09 million |
| Stored bytes per delivery | 999 | 857 |

The fifth has a fifth of the mailboxes, so its journals fill less often and it overstates the merging.
Its release profiles have 937 CPU-seconds. `DeliverBatch` has 61 of them, or 1.8 µs per slice with the forwards but
without the commit; indexing has 16, and reading fetched messages 21. The closing relay's profiles have 59 seconds in 202.
On large relays, finding the header takes a quarter to a half of a delivery.

### Not reached: 770 stored bytes per delivery

By estimate, payloads and key packets with their replicas need about 730: a small relay gets one recipient
per 1,100-byte payload. The rest is index rows, their copies in segments that stay live, and forwarded payloads.
A relay that got an update directly stores its payload again when the closing relay forwards it, an estimated 60 to 80
bytes per delivery. Only a payload that is forwarded repeatedly becomes a shared blob. Sharing the first copy needs
either two rows per payload on every replica, or references between packs that the collector counts. Neither was built.

### Fetches

`BenchmarkLargeRelay` with 30,000 movers, one run on three cores of a loaded machine: 17.4 µs to read and assemble a
slice on the closing relay, and 13.7 on a destination. About a quarter is `pread`, and a third is the assembly.
It was not run against 7266670.
