# The expiry clock

One start with the clock 40 days ahead retired a new drain and bounced the queue. A relay that was down across a drain's end refused the mail that had waited at its senders. Both compare a stored deadline with the wall clock.

| Option | Why not |
|---|---|
| Limit how far each sweep's horizon advances, as retention did | Every expiry needs its own horizon, and a clock that is set wrongly at the right moment still stores wrong deadlines. |
| Refuse to start after a large jump | A real outage looks the same, and the operator then overrides it. |
| Ask peers for the time | It trusts strangers, and a relay may have none. |
| **Count running time** | Chosen. One rule covers both faults, and it is an ordinary `clock.Clock`, so timers need no change. |

The clock is the stored reading plus the monotonic time since the start. It is saved every 5 minutes. A start resumes at the wall clock if that is within 15 minutes after the reading, so ordinary restarts and elections cost no lag; otherwise it resumes 15 minutes after the reading, which is above anything read before a crash.

Its readings lag behind the calendar by all outages, so they must never be shown or sent. A message therefore stores both times: the second as a difference, which is one byte on most relays.

Wrong guess: that running time alone saves mail at a drain's end. A relay that fails a minute before the end still retires the address a minute after it returns, before senders retry. It now retires nothing for the first 1/120 of a drain's length after a start.

Simulations need two kinds of jump. `Jump` stands for elapsed time and counts; `Step` is a wrong clock and does not.
