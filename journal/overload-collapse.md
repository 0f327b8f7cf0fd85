# Keeping the throughput under overload

## Problem

The [surge on 500 machines](thousand-machines.md) collapsed, and did not recover when the wave had ended. `BenchmarkSaturation` shows
the same on one core per node. At three times its capacity, at `abb68d92`, a relay kept 0.4% of its movers and had three
elections. With three times its limit of connections it kept 1.3% of its chat. One account's backlog delayed others by 110 s.

## Why the limits did nothing

A handshake held one of a few slots from its ClientHello to its next I/O. A goroutine is not preempted in that
millisecond, so on one processor nobody ever waited for a slot. The real queue was Go's run queue. It is first in, first out,
so each step of a heartbeat or a commit waited for thousands of handshakes, mostly of clients who had given up.

## The rules

| Rule | Effect |
|---|---|
| Handshakes and users' input pass only in short windows, with a yield between them | A pass of the run queue takes 5 to 40 ms at any load, so Raft needs no priority. No election since. |
| A standing queue keeps 128 handshakes, and refuses the oldest with a TLS alert that ends the client's hedging | Those who are served have not left. |
| One backoff per client and port, a move that waits for it, and 8 accepts per pass | `surge-overload` went from about 10 to 150 moves per second. They were measured together, and with [other changes to a move](move-requests.md). |
| At the limit of connections, newcomers take turns in the last tenth | Connections in use stay. |
| Accounts take turns for a chat stream with a backlog | A stream is sent in order, so only its admission can be fair. |

## What failed

Most of these are single runs on a machine with a load of 50 to 450, so only large differences count.

| Design | Result |
|---|---|
| Only handshakes yield | Movers kept 62% and the leader. But 480 busy senders still made a pass so long that a quiet account's outgoing chat took 10 s. |
| Stale handshakes wait for 30 s, and are served newest first | Each client hedged to all three nodes, and 12,000 goroutines waited. Movers kept 21%. |
| A handshake per 8 inputs | Uploads of admitted movers queued behind new handshakes: 62%, and a chat p99 of 4 to 11 s. |
| A handshake per 64 inputs with priority | Under a flood of chat, 10 handshakes a second remained. Now only a connection's first inputs are cheap. |
| Priority for 16 inputs after a pause | 600 busy senders took 11 s to lose it, and quiet chat took 2 to 3 s meanwhile. |
| Refusals without pacing, and a retry inside each dial | `surge-overload` stayed at 10 per second, with 53,000 refusals for 5,000 handshakes. A refusal costs 0.1 ms, and was not subject to the windows. |
| Refusing after the ClientHello is parsed, and passing the failure to `net/http` | Movers kept 57 to 60%, against 74 to 86% without. The first figure also had fewer cores for the load. |
| Evicting from any owner with two connections | Each newcomer cut off a user who had IMAP and SMTP open. |

Not built: a bound on the commits in progress, because the processor was the limit in every run, and followers that
refuse on behalf of the leader.

## What stands in the way

[Performance](../docs/performance.md#overload) has the figures. At three times the capacity, a relay refuses about five connections per mover that
it serves, which takes a fifth of its core; half of that is the kernel's accept, write and close. When more clients connect
than fit, a quiet one looks like the others until they have had their turn, so it can need a retry, after 2 to 4 s. The backoff of up to a minute
also leaves capacity unused at the end of a wave: the last 4% of `surge-overload` take over 30 s.

Slow chat in `scenarios/cascade` was [traced later](sudden-death.md). A tenth of it, compressed to 12 minutes, had a p99 of 33 s on healthy paths, at a load of 90 to 280.
It did not appear in virtual time, with two relays dying silently or refusing connections: 1,500 messages on healthy paths took at most 1.3 s.

## Newcomers at the limit of connections

The p99 of 3 s from a new connection was put down to a retry. A trace of the dials showed a queue instead. The goroutine that accepts a port's
connections also wrote the refusals and closed the evicted ones. On a connection from a follower, each of those yields the processor to share a write, so the
port refused about one connection per pass of the run queue. Clients who waited dialled the other nodes too, and the queue stood at up to 5 s.
Other goroutines now write and close.

The benchmark had a flaw too: it matched arrivals to messages by their order, so one missing message added a second to all later ones. These are five
runs of each, three of them alternating, at a load of 70 to 340, timed both ways:

| p99, s | By order | By message | Share of the peak |
|---|---|---|---|
| Before | 3.0, 3.1, 4.9, 5.1, 6.0 | 2.0, 2.0, 2.2, 4.7, 13.0 | 0.67 to 1.11 |
| After | 1.2, 1.3, 1.5, 1.9, 2.1 | 0.15, 0.20, 0.29, 0.52, 14.2 | 0.79 to 1.06 |

Three more runs at `068a9dda` gave 0.18, 0.28 and 0.48 s by message.

**Not solved:** in the first seconds, 1,320 newcomers pass through 60 slots of the reserve, and most are replaced before their handshake. That counts as their
turn, so 4 to 9 of the 36 quiet messages of those seconds wait for 2 minutes. The run with 14.2 s probably met that after the warm-up. A default relay has a reserve of over 1,000.

"Let a client repeat a turn in the reserve that was too short" gave such clients further turns, 30 a second. With it 3 to 10 of the 36 were still missing after 18 s,
because they compete with 1,200 others. The next commit removed it.
