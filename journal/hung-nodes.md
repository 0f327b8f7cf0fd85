# Leaving a node that hangs

## Problem

A killed node resets its connections, and a paused or cut-off one does not. A running client on such a node got
its mail after 620 s, at its next keep-alive. With a paused leader, chat had a p99 of 66 s. There were four causes:

1. An idle connection had no traffic for 11 minutes.
2. A request waited for its timeout: 30 s on a device, 10 s on a link.
3. A dial during the election failed. The followers closed what they had forwarded to the old leader, and the only
   remaining attempt was the one at the paused node.
4. After a silence, both followers campaigned at random times, and a split vote took another 1 to 2 s.

## Options for a stalled request

| Option | Why not |
|---|---|
| Shorter timeouts | They cannot tell a hung node from an overloaded relay or a slow path, and each false alarm costs the relay a handshake. |
| Repeat the request on a second connection | The same handshake, for every slow request. |
| A probe that each node answers by itself | An idle follower is faster than a busy leader, so the leader would look hung under load. |
| The new leader tells other relays to drop their links | It misses a hung follower, and devices. |
| **Compare the nodes with a probe that the leader answers** | Chosen. Overload delays all answers alike. |

Only the last was built. The probe is an empty ClientHello, which any TLS server answers with an alert, so it needs no new protocol.
An idle device sends `CAPABILITY` every 30 s, and only to a relay with several addresses. `NOOP` would cost a Raft round.

## Steps

These are the slowest sends in `TestFailedNodeDelaysChatBriefly`, in virtual time, with 24 to 60 faults of each kind.

| Step | Slowest send |
|---|---|
| The detector, and a further round of dials | 5.6 s |
| The grace period follows a second probe. The first had waited for the election, which doubled the wait. | 5.3 s |
| Followers campaign in turn, and one verdict ends a device's other idle connections to that node | 2.8 s |
| Followers tolerate 1.5 s of silence instead of 1 s, because heartbeats can be 0.3 s apart | 5.3 s |
| A probe that the followers close during the election is repeated | 3.3 s |

The fourth step only exposed the bug that the fifth fixes. An idle device got its mail within 33 s throughout.
A killed leader delays chat by at most 1.7 s there.

The detector also probes the node's submission port, because accepting is [paced](overload-collapse.md) per port: a
flooded port alone would look hung. That case was found by reasoning, not in a run.

## Not solved

- Delta Chat waits for its own timeouts.
- A reply that stops halfway through an HTTP response waits for the request's timeout.
