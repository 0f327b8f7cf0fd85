# Streams pull updates by due time

## Problem

Under overload, the work grew with the delay. Load tests with real processes, at 30 times real time and a path of 3 MB/s, showed it:

| Load | Before | After | In order |
|---|---|---|---|
| 115% of the path for 30 minutes: slowest update | 44 min, with 131 to 159 of 5,348 late | 20.4 min, at 1.0 leases per move | 20.4 min |
| 68%, and an outage of 10 minutes: slowest update | 45 min, with the oldest tenth last | 17.1 min | 17.0 min |
| One update behind 3 minutes of forwards | 40 min | 12.4 min, of which 12 are the hold | |

"In order" assigns the arrival times of the new code to the uploads by age.

## Design

A stream measures what it sends in 30 s. The holder and the drains may each have that much pending in it. A lease of 2 minutes thus covers
the wait behind both.

- A batch of the holder reserves room before it claims. An upload without room, or with an older one waiting, goes into the domain's heap by due time.
  The end of an attempt pulls from that heap once a quarter of the room is free. An outage is the same wait.
- A forward without room becomes a row of the retry table under its domain, and is appended to the log once.

Until a full batch has shown the rate, the holder has 16 MiB and the drains 4. The first guess was 4 MiB for both. In `BenchmarkRelease/outage`, whose 30
domains are down before their first batch, that split the leases: 4.6 rounds per upload and 5.6 CPU-µs per delivery, against 2.5 and 3.2 before. With 16 MiB it is 2.5 and 3.5.

## Cost without a backlog

Nothing more is stored. Each destination of an upload costs a map lookup and an atomic addition. The machine was shared, and each version ran three times.

| | Before | After |
|---|---|---|
| `BenchmarkRelease/healthy` with 6,000 uploads, CPU-µs per delivery in the holder and queue | 2.85, 3.02, 3.07 | 3.07, 3.11, 3.16 |
| `flood` with 60 relays and 9,000 accounts, deliveries per relay CPU-second | 16,543, 11,219, 12,948 | 14,239, 12,127, 13,128 |

The second row is `70868e02`, with 4 MiB, and includes the changes to buffers and queries.

## Options that lost

None of these was built.

- **A stream of its own for leased updates.** It is the simplest, but released relays refuse a fifth stream, and take slices only on the second.
- **Leased updates first.** A mark is a position in the log, so a stream cannot reorder. Delayed forwards also make senders repeat.
- **Leaving new forwards in the drain's mailbox.** A backlog is forwarded slice by slice, each with its payload. That takes about ten times the bytes, on the path that is already full.
- **Renewing leases in the queue.** Record writes would grow with the delay again, and an update would still wait behind all forwards.
- **A fixed number of pending bytes.** Streams carry from a few kB/s to 40 MB/s.

## What to watch at full size

`max_due_update_seconds`, `release_waits`, `expired_updates` and `release_leases` per upload show the holder. `update_batch_recipients` per `update_batches`,
`shrunk_batches`, `buffer_waits` and `busy_replies` show the streams. `deferred_lookups` and `link_waits` show the queries.

The room follows the rate of the stream, and not that of the queries which precede it after an outage. The limit on queries rose from 8,192 to
131,072 IDs a second for that reason. If queries are still slower than the stream by far, a lease leaves the domain out and the upload tries again.
