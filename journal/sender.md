# The sending side of the release

## Problem

In the surge at 7d59be1 the release took 15,529 of 22,378 CPU-seconds. The large leaders spent theirs in
`holder.loadTasks`, `holder.commitPart`, scans and garbage collection. The network sent 3.6 million link batches where
one per pair and 30 s would be 1.1 million, and took 813,148 leases for 350,000 movers.

All figures here are single local runs on three cores of a busy machine, unless they say otherwise. Trust the counts
more than the times.

## An upload is stored once (f6ec45c, 8e5e16b, 91c141d)

The release copied each upload into the queue's log, and each round rewrote a row with all its recipients. Now the
blob has the queue's layout and the index, the log refers to it, and the row has one bit per recipient. A domain that has
been down for under 90 s is queued with the others, and its updates stay in memory for 3 minutes.

`go test ./internal/relay/holder -run '^$' -bench Release/healthy -benchtime 6000x` gives 1.6 µs per delivery, and per upload of
400 recipients 208 allocations, 2 transactions, no scan and 15 kB written. The figures from before the change were lost.

| On real machines, with all other changes in between | 7d59be1, whole surge | eebe105, a fifth, with shorter faults |
|---|---|---|
| Leases per mover | 2.3 | 1.0 |
| Queue rows | 1,845,157 | 106 |

## How long updates may wait

`BenchmarkMesh` in `relay` has 40 relays, with the surge's rate on each link between small relays.

| Releases every | `batch_delay` | CPU µs per delivery | Batches per 1,000 | Fsyncs per 1,000 |
|---|---|---|---|---|
| upload | 1 s | 166 | 600 | 83 |
| upload | 3.5 s | 103 | 327 | 49 |
| upload | 10 s | 89 | 151 | 39 |
| 5 s | 3.5 s | 66 | 233 | 27 |
| **30 s** | **3.5 s** | 44 | 41 | 27 |

Waiting in the holder beats waiting in the queue. It also joins the sender's commits, uses none of the lease, and keeps
nothing in memory. A large holder produces about 20 MB a second, so slots of 10 s would fill its log.
I did not try releases every 60 s: a standby, which is due after a minute, would then overtake its holder.

## One grid for all holders (4c18366)

Only holds of 5 minutes or more were aligned, so each later change of a burst caused a release of its own, with a batch to
most relays. Claims and reports came at any second. Now holds from 90 s on are aligned, and every relay's rounds are at multiples of 5 s.

| Release phase of `surge-one-machine` | bccbf23 | 4c18366 |
|---|---|---|
| Link batches | 22,864 | 11,918 |
| Link frames | 77,496 | 45,969 |
| Commits | 15,357 | 14,289 |
| CPU-seconds | 48.4 | 43.4 |
| End of hold to applied, p50 and p99 | 15 s, 45 s | 28 s, 59 s |

Changes to records, Raft and IMAP lie between these commits too, so only the batches and the delay are this change's own.
The scenario overstates both: its hold of 5 minutes was at the old threshold. I had expected far fewer commits, and was wrong.

## Smaller changes

- **Pooled batch buffers** (9f143b3). At eebe105, allocating and zeroing them took about 19 of the release's 1,013 CPU-seconds. The gain was not measured by itself.
- **Four TLS records per system call.** 5,000 requests of 256 KiB took 2.16 to 2.34 CPU-seconds before and 1.82 to 2.16 after, in three alternating runs.
- **Recovery without a poll.** Uploads that waited for a domain looked at it every 30 s. My first version woke them when the outage
  ended. A test then failed in 3 of 8 runs: expired sections still counted as a backlog, so the uploads went back to waiting.
  The queue now signals once both have ended. At eebe105, before this, the last delivery came 32 to 36 s after the last fault.
- **Eight connections to a stock relay** (3ba31d1). Updates went one at a time, each with its round trips. The first still goes alone,
  so a dead relay costs one connection. Tested for concurrency and exact results, not timed.

## Not built

| Idea | Why not |
|---|---|
| Larger requests on the shared link | It would save about 14,000 connections, once. But small requests need no reservation, so a peer's unreserved memory would grow with the limit. |
| No probe for an upload with a short hold | About 2% of `flood` by estimate, and nothing with the default hold. Mail sent into an unknown outage keeps its claim longer. |
| Keeping decoded uploads between claim and report | Under 0.5% of the surge, for up to 300 MB during an outage. |

## The floods

`flood` opens 34,000 links, and `flood-sparse` 22,000. With those of devices, handshakes were 48 s and 42 s of their profiles, where the targets
allow 123 s and 73 s in all. Under `perf`, `flood-sparse` spent 58 of 212 s in system calls, 14 of them in fsync; page faults,
which I had suspected, were minor. Both have a hold of 5 s, which is not aligned, so nearly every mover of a small relay causes its own
batches. Aligning such holds would make a short hold meaningless, for a gain that the real event already has.

| Deliveries per relay CPU-second | Before | 256d49e |
|---|---|---|
| `flood` | 8,591 (7713ef0) | 8,320 |
| `flood-sparse` | 662 (bccbf23, under `perf`) | 634 |

Both miss their targets. On three cores the simulated clients stretch the wave from one minute to about four, which adds
batches and commits, so these figures are not comparable with those in `docs/performance.md`.
