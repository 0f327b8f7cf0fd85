# Who says that a relay is dead

## Problem

A device that cannot reach its relay may be offline, behind a captive portal, or censored. If it moved on its own
evidence, a week in flight mode would hand its contact graph to another operator. It needs a second observer,
and that observer has to be one whom the user's operator has named.

## Options

| Observer's method | Why not |
|---|---|
| Probe on request: the device names a domain | Anyone could direct the relay at any host, and the first request would learn nothing about the last 3 days. |
| Use the delivery queue's outage of that destination | It exists only where mail waits, so the answer would reveal whom the observer's users write to. |
| Use the public list's checks | They run every 6 hours, forget a relay after a week, and are off with `public_list = false`. Users return after months. |
| Observe only the relays that the observer itself names | Most pairs are one-sided: a small relay names a large one. |
| The named relay is asked over a link to observe the sender | Chosen. The link's client certificate proves the domain, and the observer reads `partner_relays` from that domain's own `/info`. |

The owner of a domain can still point its DNS at a third host. That host then gets one TLS handshake an hour, and at most 120 more
from repeated enrollments. Private addresses are refused, as for mail. A full table refuses new relays instead of evicting,
because otherwise a stranger with many domains could erase the report about a dead relay.

## Counting

The first idea was to store the time of the first failure. Then an observer that was down, cut off or set to a wrong date for
3 days reports every partner dead. The row instead holds a sum, to which each hourly round adds the time since the last one:

- on the steady clock, from the start of this process or term at the earliest;
- at most two hours, which covers a suspended machine;
- only if some other relay answered in that round. A relay that knows just one other asks itself, through DNS.

An answer sets the sum to 0, and a relay that starts enrolls at once, so a short run between two probes also ends the outage.
The cost is that an observer which restarts more often than hourly counts nothing, and that two relays which know
only each other and a third cannot report anything once both others are dead.

The first version reported the stored sum. Devices derive the outage's start from it, so two of them could differ by an hour, and
after a calendar jump in a simulation they raced with the round. The report now includes the time since the last round.

The round still stored that time only after its probes, and only if they showed a working network. A crash or a partition during them took back
what had been reported: an hour in real life, and all 4 days of a calendar jump in 1 of 8,000 seeds, whose device then did not move. The round now first stores what
it has reported, so an interval counts by the network at its start. The two schedules are `observer-crashes-after-a-jump.txt` and `observer-is-cut-off-after-a-jump.txt`.

The report also carries the closing date of the relay's last notice. A device that was offline for the whole notice period
then moves as soon as it returns, not 3 days after the relay has stopped.
