# The destination's half of deliveries

**Problem.** Senders inferred losses from gaps, claims and the clocks of several hosts, which caused dozens of known issues. They now ask the
recipient's relay. That needs an answer which is never wrongly `stored` or `fetched`, and a cheap way to tell that an earlier answer still holds.

## Lineage

| Option | Result |
|---|---|
| Use the Raft term and index | One node has neither, and each growth starts them anew. |
| Write the position only with commits that store mail | Every caller would have to say so, and one that forgets gives a receipt that survives a rollback. |
| **One row with every group of transactions** | Chosen. About 25 bytes per commit, and no further commit. Each copy of the store has the position of exactly its data, so restore, `detach` and a disk copy need no code. |

An offline command commits without an epoch. The first design advanced the stored position whenever the row existed. A restore would then have
given its own commits the positions of the lost ones. `accept-damage` leaves a row on its node, so a follower that gave up blobs begins a new lineage when it next leads.

On three real nodes, a client sent 122 messages during five elections (kill, pause, SIGTERM) and a restart of all nodes. That caused no resend, and 2 queries, one during each pause.
The `detach` of a node that lacked five further messages caused exactly 5 queries and 5 resends. `docs/performance.md` has the figures for 80,000 mailboxes.

## IDs in entries

The numbers of an entry are stored as differences, which would cost a random ID 9 or 10 bytes. So a bit announces 8 plain bytes, and the rows of
format 4 need no conversion. A slice in the journal takes 24 bytes of memory instead of 16.

## The index

Appending to one sorted row per week would rewrite all of a busy week at each acknowledgement. A row per acknowledgement would make a query read thousands
of rows. So each week has one open row of under 64 IDs, and closed rows of up to 512. The header has the UID up to which acknowledgements are
indexed. Collecting the IDs during the deletion would have saved one scan, but a draining mailbox deletes nothing, and would have needed a second path.

The `\Seen` that `FETCH BODY[]` sets precedes the read, which may find damage, so only a flag from `STORE` counts.

## Cost

Measured at `22aadaa` on a 32-core machine that other work kept busy. `BenchmarkDeliverSlices/typical` stored a million slices, alternately with `8252bf8`:

| Per slice | `8252bf8`, without IDs | With IDs |
|---|---|---|
| CPU, three runs | 3.80, 3.58 and 3.49 µs | 4.14, 3.44 and 3.70 µs |
| Written to disk | 415 bytes | 452 bytes |
| Peak memory of the run | 114 MiB | 137 to 140 MiB |

The ID is written four times, presumably: in the journal row and in the run, each to the log and to a table.

`BenchmarkFindDeliveries` has 80,000 mailboxes, each with 20 slices and 208 fetched IDs in 26 rows, and asks for one ID per mailbox. A query took 52 µs of CPU for `fetched`,
70 µs for `stored` and 62 µs for `absent`; an earlier run under more load took 56, 77 and 70 µs. That is about 15,000 mailboxes per second and core. All IDs for one mailbox share its two scans.

## Repeats

A confirmation becomes a receipt, so a dropped repeat must be findable under its ID.

| Option | Result |
|---|---|
| Trust the delivery record, and index the new ID if the entry is gone | Wrong `fetched`: records outlive evicted mail, and the damage notices that earlier releases served. |
| Store every repeat with an unknown ID again | Correct, but 200 contacts at one address would get 200 copies of a group message. |
| **Add the ID to the stored copy; without one, store again** | Chosen. Slices are always stored again, since merging them is idempotent. |

A forward into a draining mailbox is still dropped by content. Otherwise two full mailboxes that drain into each other could evict and store it for ever.

## The device's copy

Returning new IDs with each acknowledgement would need no request, but a deferred acknowledgement is answered before its commit, and a sibling's
acknowledgement adds IDs too. So a device downloads when an address leaves its list, daily, and after each acknowledgement to a closing relay. A move
costs one `GET`, and one `PUT` unless the index is empty. `SELECT` carries four epochs, so checking the upload's receipt costs no request, even after an election.

Three rules are narrower than "upload everything to each address":

- A former address is read once. Otherwise its relay could drop new mail, list it as fetched, and so close deliveries at the new address.
- Addresses that are listed together exchange IDs only once, from the older to the newer. An update's ID differs by address so that its holder cannot pair them.
- No ID from before the last salt is uploaded as it is. Allowing that between two such addresses leaks after a second salt. They are converted to the new salt.

A device that was offline while its sibling made the last acknowledgement, and moves after the relay has gone, lacks those IDs. Their mail is sent once more.
