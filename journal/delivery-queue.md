# The delivery queue

This describes the queue at commit 7266670. [log-and-marks.md](log-and-marks.md) has its successor.

## Problem

When a relay shuts down, 17.5% of all updates are addressed to that relay, which
may be dead. A queue that retries each message on its own timer spends its time
on mail that cannot be delivered: every retry reads and rewrites a row. The queue
must also report a delay after 5 minutes and give up after 30 days, for mail that
is never attempted because its destination is down.

## Options

These were compared by counting row operations, not by measurement.

| Option | Row writes for an entry that waits a day | Why not |
|---|---|---|
| One table ordered by next attempt, backoff capped at 10 minutes | about 150 | Cost grows with backlog times outage. A relay that returns waits up to 10 minutes for its mail. |
| Rekey a waiting entry to its next milestone (delay, expiry) | 3 | When the destination returns, new mail sorts before the oldest mail, which can starve. |
| Oldest first per destination, backoff in memory (chosen) | 2 | |

## Decision

A failure of the destination and a deferral of a recipient are different things.
The first changes no row: the dispatcher pauses and probes with one batch. The
second moves the entry to a table ordered by retry time, so a full mailbox holds
up nobody else in its domain.

Ready entries are ordered by creation time, so "all entries older than 5 minutes"
is a prefix. After a failed probe three cursors advance: deferred, delayed,
expired. A waiting entry is read three times however long the outage lasts. That
makes probes cheap enough to cap their interval at 30 seconds.

An entry has all recipients of one domain, since row count decides the cost of
the store. Chat and updates have separate slots instead of a priority order: a
priority needs preemption to help when every slot holds a slow update, and an
ageing rule against starvation.

Entries that a destination can take at once are also kept in a bounded buffer.
Before that, reading back rows and payloads that the process had just written was
4.5% of the relays' CPU profile in a reduced flood.

## Mistakes caught in design

- An entry that returned from the retry table under its old key could be taken
  for one still in flight, skipped, and left until the next restart. Every
  insertion now gets a new ID.
- Expiry by the current time refuses a month of mail when the calendar jumps, on
  the evidence of a failure from before the jump. Age is measured at the start of
  the failed attempt.
- With oldest first and one probe, a message that makes the server drop the
  connection blocks its destination for 30 days. A message that breaks a new
  connection is now deferred on its own.
