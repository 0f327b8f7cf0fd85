# One log, cursors and marks

This replaces the queue of [delivery-queue.md](delivery-queue.md), which is at commit 7266670.

## Problem

That queue wrote a row, a tombstone and a reference count for each message and domain. An update
with 400 recipients on 150 domains cost 450 writes and 150 result callbacks, all on the store's one
goroutine. It also forgot a message at the receiver's reply, so nobody learned when a receiver was
restored from a backup, and it recognized repeats by fingerprints of the last eight batches.

A release under a lease needs more: which domains have a message, exactly, also after a crash.

## Options

Compared by counting operations, except where a figure is given.

| Question | Option | Outcome |
|---|---|---|
| Where is a destination's queue? | A row per message and domain | The cost above |
| | A cursor over the log on disk | Each of 300 destinations reads every entry, and a dead one pins the log for 30 days |
| | A cursor over a window in memory; what lags moves to rows (chosen) | No write for a delivery that succeeds |
| Where is progress? | A row per ticket, rewritten with each result | Built first, as a stopgap: 17% of all relay CPU in a flood of 12 relays |
| | Derived from the cursors, with a receipt and rows for exceptions (chosen) | `GetProgress` was 0.4% in a flood of 300 |
| How many batches are in flight? | Four, as before | The receiver must keep several replies, and order them |
| | One per stream, with four streams by size (chosen) | One stored reply. Chat can wait one round trip for the batch before it. |
| When is a cursor saved? | After each batch | A commit per batch |
| | With any later commit, unless there are exceptions (chosen) | The mark restores it after a crash |

## How long work may wait

`go test ./relay -run xxx -bench Mesh -benchtime 1x` with `GOMAXPROCS=4`: 40 relays in
one process, with real TLS and disks, and on each link the rate between two small relays of the surge.
One run each, on a machine with a load of over 100, so trust the counts more than the CPU time. A second run of
the fourth row gave 94 µs. The CPU time includes 40 idle relays, and is not comparable with the surge's.

| Releases | `batch_delay` | Batches per 1,000 deliveries | Fsyncs per 1,000 | CPU µs per delivery |
|---|---|---|---|---|
| One at a time | 1 s | 601 | 84 | 219 |
| One at a time | 3.5 s | 328 | 50 | 142 |
| One at a time | 10 s | 148 | 39 | 123 |
| Together every 5 s | 3.5 s | 233 | 23 | 85 |
| Together every 30 s | 3.5 s | 40 | 20 | 51 |

Waiting before the release beats waiting in the queue: it also shares the sender's commits and the record
requests, and uses no lease time. So `batch_delay` stays at 3.5 s, and small relays release together.

## Faults that were measured

With the real binary, one run each.

| Input | At 7266670 | Now |
|---|---|---|
| Four 34 MB messages for a relay at 2 Mbit/s; texts to another | They stop | The slowest takes 0.06 s |
| 500,000 deliveries for 200 dead relays expire | Other chat takes 7 to 14 s | At most 0.09 s |
| A restart with 0.9 MB queued for each of 1,000 dead relays | 2.4 GiB | 79 MiB |

Queueing those 500,000 cost 204 CPU-seconds. They came through the announcement API of 7266670, whose outbox
rewrites a row per domain at each deferral. Uploads under a lease are not sent to a dead relay at all.

## Wrong guesses

- **A mark that is ahead can be trusted.** Not by a sender on an old disk: the lost history may have recorded
  refusals or skips below that mark. Each batch now stores the sender's settle version with the mark.
- **Progress can combine a view with the cursors in memory.** A cursor can pass a refusal that the view lacks,
  and the recipient then looks delivered. The same version shows that a view is older.
- **Migrated rows need no ticket.** The signature cache is keyed by it, so the second queued message got the first
  one's signature, and bounced. Only the exchange with the released binary showed that; the unit tests had no signer.
- **A domain that does not exist can be refused at once, since the device decides.** No device decides for a
  forward, or while the sender is offline. The soak lost mail to DNS outages of 8 s. Such mail now waits a day.
- **A stream in order cannot be blocked.** A message on which the receiver fails would stay first for 30 days, and
  a slow DKIM lookup held up its batch for 20 s. Batches now halve after a failure, and a lookup gets 2 s.
- **Every relay must probe every other.** Requests carry the sender's incarnation, so one ping serves both.

## Not done

- Replies are frames of their own. The prototype gained 4% by holding them for the next request, and with releases
  30 s apart there rarely is one.
- Messages to a stock relay go one at a time in each stream, where four batches were in flight before.
