# The announcement outbox

## Problem

A release has to happen exactly once, although the relay can crash at any point
and several devices can upload, amend and cancel at the same time.

## A release is one transaction

The state change, the removal of the timer and the queue entries of all chunks
commit together. No "releasing" state exists, so there is no recovery code. The
cost is that an announcement with 25 chunks occupies the serial write path for
the whole release. Releasing chunk by chunk would need a cursor and a state in
which an announcement is partly sent; it was not built.

The transitions are methods of the value type `outbox.State`, with the time as an
argument. The service derives all effects from the pair (before, after): enqueue
when `IsReleased` becomes true, send the receipt when `IsServed` becomes true. A
model test can therefore drive the same decisions without a store.

Timers are rows that are never cancelled (`internal/relay/schedule`). An
amendment adds a timer, and the old one finds nothing to do. A handler that
trusted its timer would release early after an amendment; one that only compared
times would lose the release if the clock stepped back between the scan and the
transaction. So the handler adds the timer again whenever it is early.

## Grace after a restart

A device that cannot reach the relay may upload elsewhere and then tries to
cancel. Postponing only the announcements that are overdue at the start is not
enough: one that is due a second later has the same problem. The rule is
therefore about every announcement that no device has written since the start.
The grace is capped by the announcement's own hold time, because a client that
shortens the hold also shortens its retries.

## Progress rows

The queue reports results once per chunk and destination. With 200 recipients on
300 Zipf-sized relays that is 85 reports per chunk, so the cost of one report
decides.

The measurement applied all reports of a chunk inside one transaction and timed
the function, without the fsync. Three alternating runs on a heavily loaded
machine, so only the ratios mean much.

| Layout | µs per delivery | Store size per delivery |
|---|---|---|
| Addresses and outcomes in one row | 23.3 to 26.1 | 985 B |
| Separate rows, addresses decoded into strings | 15.1 to 19.8 | 72 B |
| Separate rows, addresses searched in place (chosen at first) | 9.8 to 12.1 | 89 B |
| One row per recipient | 2.9 to 3.5 | 24 to 127 B |

The first two rows ran 1,000 chunks and the third 400; the store size includes
the write-ahead log.

The guess that one status byte per recipient would be nearly free was wrong: the
report has to find its recipients, and that reads 5 kB of addresses 85 times. One
row per recipient won this measurement, but the measurement flatters it: every
read hit the open batch, and nothing was compacted. It was not chosen because it
adds two of the rows whose count limits the whole store. None of these layouts
remains: since [native federation](federation.md) the queue holds the pending
recipients, and the outbox keeps only counters and the addresses that failed.
