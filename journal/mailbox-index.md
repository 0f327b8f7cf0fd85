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
