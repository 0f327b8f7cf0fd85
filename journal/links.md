# Links between relays

## Problem

In a profile of the whole `flood` (420 CPU-seconds, shared machine), TLS handshakes took
124 s, `net/http` around the handlers about 30 s, and the senders' batches 37 s. Two relays
opened a connection in each direction, and another whenever chat, updates and record
operations overlapped. Most carried a few requests of one or two updates.

## Each change by itself

The [reduced flood](flood.md), in three alternating runs on an otherwise idle machine. Each
row adds to the row above, on one base. No run had a violation.

| Variant | Commit | Relay CPU, median (range) | Per CPU-second | Federation bytes | Release to applied, p99 |
|---|---|---|---|---|---|
| HTTP requests | `e4ea345` | 71.9 s (68.8–79.6) | 8,664 | 455 | 4.1 s |
| One framed link per pair, X25519MLKEM768 | `6ff60ea` | 58.6 s (56.5–60.7) | 10,626 | 424 | 4.1 s |
| P-256 instead | | 59.6 s (57.5–60.5) | 10,451 | 406 | 4.1 s |
| Raw system calls on sockets | `92ae634` | 52.1 s (50.9–52.8) | 11,965 | 406 | 4.1 s |
| Slots by destination, 3.5 s | `fdb6f19` | 48.6 s (44.0–53.6) | 12,812 | 404 | 4.2 s |

The last gain is within the spread. Chat p99 at the peak was 49 to 69 ms in all runs but one
of the last row (151 ms), whose round waited 109 s for the host's cores.

## One connection for both directions

| Option | Why not |
|---|---|
| HTTP/2 | Requests go one way, so it keeps both handshakes |
| HTTP Upgrade | A round trip more, and a proxy that ends TLS breaks the client certificate anyway |
| Large requests in fragments, with priorities and credits | Chat would still wait behind what the socket has buffered, and a receiver without memory could not simply stop reading |
| Whole frames; a request above 64 KiB gets its own connection (chosen) | |

A link has one goroutine, its reader. The last flight of the handshake, the greeting and the
first request are one write. Both ends of an empty request cost 23 µs, and 1.24 ms on a new
link (`BenchmarkRequest`, shared machine); over HTTP they had cost 76 µs and 2.2 ms.

Sending on an accepted link has a risk that dialing lacks: whoever has a domain's certificate
could connect from anywhere and be sent its mail. So the link must come from an address of that
domain. My first version kept one link per host, the newest. Two relays that both connect from
other addresses then displaced each other's link with every change of direction.

## Key exchange

P-256 makes a new link cost 0.91 ms instead of 1.24 ms, and I made it the default. The reduced
flood then showed no gain at all. In profiles of the whole flood on a shared machine, handshakes
were 23% and 25% of the samples with P-256 and 27% without, so the gain is a few percent. In the
real event a pair's one handshake is spread over seventy times the deliveries. That does not pay
for recorded envelopes that a quantum computer could read, so it is `federation.use_p256`, and off.

## Raw system calls

`pprof` does not show the runtime's monitor thread. Under `perf` it was 14 s of 289, and waking it
another 5 s: it sleeps while a process is idle, and the first system call wakes it. It also takes
the processor from a write that lasts over 20 µs, which starts another thread. Reads and writes of
a non-blocking socket need neither.

## Slots

A small relay got about one request from each sender, each at its own time, and committed every
1.5 s. Now every sender derives a destination's slot from its name, so the requests arrive together.
The receiver needs only half a second to collect them, which leaves 3.5 s for the sender. With raw
system calls, this took the voluntary context switches of the whole flood from 2.1 to 1.2 million.

One slot for the whole network would make all relays and devices work at the same moment, and one
for each destination would wake a sender 300 times. Sixteen is a guess; I measured no other number.

## The backlog of a drain

`BenchmarkForward` drains one relay to a three-node relay, with 2 ms between all processes.
In three alternating runs of `live` on an otherwise idle machine, `d3a3550` made 14,687 forwards
a second (14,186–16,223) and `85f389c` 68,999 (63,324–77,068). That includes the
[store's changes](large-relays.md), and its 1,250 payloads all fit in the cache, unlike the event's.
In single runs of `queued` on a shared machine, the link made 12,305 forwards a second with one batch in
flight, 26,726 with four, and 46,070 once the receiver also stored equal payloads once.

A link waited in turn for a scan, one read per payload, the network, the receiver's commit and its
own. On a three-node sender each of those reads was a round of Raft heartbeats. Now a batch's
payloads are read in one view, and four batches overlap.

- **The window slides from the oldest batch.** With four independent slots, the batches after a
  stalled one would push it out of the receiver's memory of retries.
- **A late batch** used to be one read before the previous batch, which overtaking now makes
  normal. It is now one read before a batch that the receiver has forgotten.
- **The payload inside the queue row** (`85f185d`) saved two rows and two reads per forward. It was
  removed unmeasured when [equal payloads became shared](large-relays.md).

## What failed

- **Growing a new goroutine's stack once,** at its start. Copying stacks was 7 s of 261, but a new
  link took 1.21 ms with it and 1.24 ms without, within the noise.
- **Comparing whole floods on the shared machine.** One binary took 180 s and 258 s.

## What is left

The whole flood has 34,551 links, 143,493 update requests, 15,177 record requests and 48,589
commits. In a profile of 244 s on a shared machine, TLS handshakes with relays and devices were
64 s, the commit loop and its log 55 s, the scheduler and the monitor thread 23 s, reading and
writing frames 22 s, and garbage collection 11 s. No function of ours stands out.

The roofline is 23,000 deliveries per CPU-second, under the
target of 25,000, and half of it is the handshakes. Each has two signatures, four verifications
and a key exchange, all in `crypto/tls`. Only fewer pairs would help, which means passing sealed
batches through other relays. That makes relays depend on each other, for a cost that the real
event hardly has, so I did not build it.
