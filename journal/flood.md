# Following the bottleneck of the flood

## Method

A reduced flood takes a minute: `scenarios/flood` with 100 relays, 9,000 accounts, a
20-second wave and 623,000 deliveries.

```
vostok sim run scenarios/flood --report out --set accounts.count=9000 --set relays.count=100 \
  --set waves.0.start=4s --set waves.0.duration=20s --set chat.duration=26s \
  --set chat.late_write_at=28s --set audit.apply_share=0
```

Profiles came from a shared machine, where the same work takes up to twice the CPU time.
The tables are from an otherwise idle one.

## The runtime

After [native federation](federation.md) the profile was flat. I had expected Pebble and
the queue. Transactions were 9% of it; garbage collection, sweeping and the scheduler were
28%. Each of a hundred mostly idle processes had 32 scheduler threads and a small heap.

One run each, in this order:

| Setting | Relay CPU | Per CPU-second | Chat p99 at peak |
|---|---|---|---|
| Go's defaults | 132.0 s | 4,722 | 158 ms |
| 32 MiB of ballast | 123.1 s | 5,061 | 140 ms |
| The same, starting on 2 processors | 96.4 s | 6,461 | 72 ms |
| The same, starting on 1 processor | 84.5 s | 7,377 | 135 ms |
| 8 MiB of ballast, 1 processor | 82.9 s | 7,516 | 140 ms |

The first two runs also waited longest for the host's cores, so the ballast's gain is
uncertain. A fixed low `GOMAXPROCS` would cap a busy relay, so `internal/governor` starts on
one processor and quadruples the count under load.

## Idle relays

An idle relay used 2.5 ms of CPU per second, in 41 context switches: for 300 relays and
92 seconds that is 70 s, the whole budget of 25,000 deliveries per CPU-second. Ten of the
wake-ups per second were Pebble's compaction scheduler, which polls for a changed
concurrency limit, and one was the governor's own timer. The governor now waits for a
garbage collection instead. An idle relay made no context switch in 20 seconds.

## Each change by itself

Commit `d0cdb4a`, removed in `4d2ae22`, has a switch for each alternative; they were applied
to `83f317d`. The batch delay is the setting `federation.batch_delay`, then 3 s. There was
time for one run each, so differences under about 5% mean nothing. Every run had no
violations. The first run of the defaults waited 269 s for the host's cores, against at most
7 s for the others.

| Variant | Relay CPU | Per CPU-second | Federation bytes | Release to applied, p99 |
|---|---|---|---|---|
| Defaults, disturbed | 103.2 s | 6,037 | 454 | 8.6 s |
| **Defaults** | 69.8 s | 8,930 | 455 | 4.1 s |
| No governor | 105.7 s | 5,895 | 455 | 4.1 s |
| Pebble's polling scheduler | 81.8 s | 7,616 | 455 | 4.1 s |
| Batch delay 100 ms | 120.5 s | 5,173 | 491 | 1.1 s |
| Batch delay 1 s | 83.3 s | 7,478 | 467 | 1.9 s |
| Shuffled chunks, each sent apart | 77.8 s | 8,005 | 619 | 4.1 s |
| No queue buffer | 72.9 s | 8,551 | 455 | 4.1 s |
| P-256 instead of X25519MLKEM768 between relays | 73.7 s | 8,453 | 426 | 4.1 s |

- **Batch delay.** 3 seconds is the most that keeps the worst case, one and a half delays,
  under the 5-second target. [Send slots](links.md) later allowed 3.5 s.
- **The queue buffer's** gain is within the noise here.
- **P-256** looked 6% cheaper in an earlier pair of runs (79.4 against 84.5 s) and not at all
  in this one. It would give up post-quantum key exchange, so it stays off; see also
  [a closer measurement](links.md).

Chat p99 at the peak was 53 to 81 ms in the undisturbed runs with a delay of 1 s or more,
against 18 to 23 ms when quiet. None of these settings brings it within twice the quiet value,
and I did not find how much of it is the simulated clients sharing the cores.

With warm connections and full batches the same code makes 53,400 deliveries per CPU-second
(`BenchmarkBacklog`). The gap to the flood is its fixed costs.

## What is left

Counted in one reduced flood: 8,532 connections between relays, 27,008 update requests with
5.3 messages each, 4,683 record requests, and 12,083 commits. A relay that receives five
movers opens a connection to most other relays, to deliver a handful of updates on each.
A request costs 76 µs on a reused connection and 2.2 ms on a new one (`BenchmarkRequest`,
shared machine). Handshakes are 19% of the profile, and their share grows with the number of relays.

Not done, with the reason:

- Sending through the big relays would remove most pairs, but shows them everybody's
  recipients.
- Opening connections before the measured window would move the cost, not remove it.
- Using one connection in both directions could save up to half of the handshakes, but
  needs a protocol other than plain HTTP requests. That was [built later](links.md).

## Chunks grouped by destination, or shuffled

This variant and the next are commit `8dea817`, removed in `06930e0`. Both were run on `flood`
with 60 relays, 4,000 accounts and an 8-second wave. Figures are the median and range of three
alternating runs on an otherwise idle machine, all without violations.

| 277,192 deliveries | Federation bytes each | Stored bytes each | Relay CPU, s |
|---|---|---|---|
| Shuffled, each chunk sent apart | 516 | 735 | 33.1 (25.9 to 33.3) |
| Grouped by the client, each sent apart | 367 | 685 | 26.3 (25.8 to 28.1) |
| **Shuffled, merged by the relay** | 364 | 677 | 27.8 (26.0 to 29.9) |

Grouping and merging save the same bytes, and their CPU times overlap. Grouping can follow
only one address of a contact, and makes a chunk's members depend on their addresses. So the
chunks stay shuffled. Grouping would pay only with a stock relay as the outbox, which was
not measured.

## One key packet per address or per contact

Here every user has three addresses, and 30% of the first relay's users move.

| 242,505 deliveries | **Per address** | Shared by a contact's addresses |
|---|---|---|
| Federation bytes each | 844 | 844 |
| Relay CPU, s | 43.2 (35.4 to 46.6) | 39.5 (34.0 to 40.6) |
| CPU of the whole run, with clients and audit, s | 405 (374 to 429) | 347 (317 to 372) |
| Building for 5,000 contacts on 8 cores, ms | 184 (157 to 194) | 77 (74 to 91) |
| Save to applied, p99, s | 8.9 (8.9 to 9.3) | 8.9 |

Sharing makes the mover's work 2.4 times cheaper. Relays do the same work in both, so I take
their 4% to 13% to come from sharing the cores with less busy clients. But equal packets tell
the outbox relay which addresses are one person, and a packet per address is within the
0.5 s target. So it stays one per address.
