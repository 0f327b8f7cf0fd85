# The surge: old and new code on the same machines

## The questions

1. Where does the time of the ten large nodes go at `dd6e3e5e`? The [last profiles](surge-repeated.md) are of `7bf8f4ca`, before the release,
   the buffers, the witnesses and the drains were changed. One machine can make one relay large with synthetic load, but not the event: 350,000 real
   clients need 150 cores. Work that was chosen from small profiles did not carry over last time.
2. How much faster than `013c8072` is the code after that work, on the same machines? Runs on different machines cannot tell code from hardware.

The layout of `docs/scale.md`, with 36 machines and 258 cores, is the smallest that is known to carry the event.

## The runs

All three had seed 1, and CPU profiles on. The first answered question 1, and its profiles chose the work. The other two shared a second set of
machines, and ran one after the other. **The new code made 1.01 times the deliveries per CPU-second of `013c8072`, against a target of twice.** That is no measurable gain.
The release took 12% less and the closing relay 26% less, but the arrival took 8% more and the hold 33% more. The two runs cost 380 core-hours, and the first 180.

| | `dd6e3e5e`, other machines | `013c8072` | `5e37c79b` |
|---|---|---|---|
| Verdict | Passed | Passed | Passed |
| Deliveries per relay CPU-second | 14,306 | 14,223 | 14,420 |
| Relay CPU-seconds: arrival, hold, release | 2,987; 1,432; 5,416 | 2,794; 1,120; 5,978 | 3,023; 1,495; 5,239 |
| The fetch in the audit | 6,251 | 6,120 | 6,516 |
| The closing relay | 1,364 | 1,372 | 1,010 |
| Sustained deliveries per second | 400,196 | 409,659 | 428,704 |
| Peak MiB | 1,604 | 1,646 | 1,667 |
| Chat p99 through the two killed leaders, s | 4.1, 13.2 | 4.4, 30.2 | 1.2, 4.6 |
| Stolen share in the release, %: large, small relays' machines | 2, 5 | 5, 0 | 1, 9 |
| Written GB | 310.6 | 322.6 | 275.4 |
| Collected GB | 29.2 | 33.1 | 20.8 |
| Pebble reads, millions | 5.0 | 6.1 | 4.8 |
| Pebble scans, millions | 2.3 | 2.6 | 1.0 |
| Queries, millions | 1.3 | 1.6 | 1.3 |
| Mailbox runs, millions | 12.0 | 11.4 | 9.9 |
| Signature checks, millions | 3.4 | 3.4 | 2.3 |
| Fsyncs, millions | 1.6 | 1.6 | 1.6 |
| Context switches, millions | 46.7 | 48.6 | 45.3 |
| Shed handshakes, thousands | 41.6 | 46.1 | 20.5 |

**The same machines did not give the same speed.** In the later run the small relays' `fdatasync` took 228 CPU-seconds instead of 129, and their `epoll_wait` about 90 more,
although neither code has changed. TLS handshakes, which are also unchanged, took 22% more on the nine large nodes and 13% more on the small relays, but 4% less on the closing relay.
So the counts are firmer than the times. One pair of runs cannot tell how much of the dearer arrival and hold is the machines, and how much is the code: `dd6e3e5e` had the same rise,
so the witness copies and proofs of identity that were added after `013c8072` are a likely part.

## Where the time goes

These are the CPU-seconds in the profiles of the measured window. Each sample counts for the first row that its stack matches. The new code's link
frames probably include socket writes that the old code's profile has under other rows, such as HTTP.

| Cause | `dd6e3e5e`: all | `013c8072`: closing relay | Nine large nodes | Small relays | `5e37c79b`: closing relay | Nine large nodes | Small relays |
|---|---|---|---|---|---|---|---|
| Garbage collection | 703 | 178 | 446 | 183 | 70 | 376 | 203 |
| Capacity probes | 59 | 0 | 69 | 0 | 0 | 30 | 0 |
| Moving heaps into huge pages | 0 | 0 | 0 | 0 | 9 | 31 | 60 |
| TLS handshakes | 640 | 180 | 210 | 239 | 173 | 257 | 269 |
| Log writes and fsyncs | 776 | 56 | 243 | 437 | 42 | 231 | 480 |
| Pebble's flushes and compactions | 500 | 74 | 361 | 113 | 37 | 250 | 103 |
| Collector and scrubber | 151 | 9 | 118 | 45 | 10 | 82 | 48 |
| Witness copies | 135 | 27 | 3 | 2 | 47 | 20 | 8 |
| Queries | 235 | 45 | 177 | 109 | 5 | 132 | 68 |
| Records | 800 | 70 | 280 | 426 | 52 | 349 | 372 |
| Drains | 72 | 57 | 4 | 3 | 48 | 6 | 3 |
| Uploads and the holder | 749 | 57 | 557 | 190 | 31 | 504 | 165 |
| Mailboxes | 632 | 135 | 225 | 247 | 77 | 207 | 253 |
| Queue and batches | 615 | 91 | 212 | 297 | 56 | 243 | 347 |
| Raft | 555 | 0 | 599 | 0 | 0 | 531 | 0 |
| Other work of the store | 228 | 48 | 81 | 88 | 34 | 82 | 93 |
| Link frames | 435 | 24 | 61 | 331 | 49 | 148 | 442 |
| IMAP and SMTP | 637 | 196 | 268 | 208 | 146 | 219 | 168 |
| HTTP | 520 | 6 | 267 | 197 | 5 | 319 | 205 |
| Scheduler | 509 | 38 | 241 | 166 | 41 | 223 | 272 |
| Other | 195 | 28 | 96 | 72 | 26 | 104 | 80 |
| Sum | 9,147 | 1,318 | 4,519 | 3,355 | 959 | 4,346 | 3,637 |

The floors allow 65,000 deliveries per CPU-second, which is 2,160 CPU-seconds. The schedule allows the last update after 17.5 minutes.
For `5e37c79b`, times are in seconds from the start of the phase, and shares are percent of the cores until 90% of the hosts had finished.

| Phase | Half | 90% | Last | Machines | Computing | Of that, the relay | Network | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Setup | 134 | 289 | 364 | Users | 47 | 0 | 0 | 2 | 9 | 42 |
| Arrival | 310 | 502 | 535 | Large relays | 17 | 10 | 2 | 0 | 3 | 78 |
| | | | | Relays | 8 | 5 | 1 | 0 | 8 | 81 |
| | | | | Users | 54 | 0 | 1 | 1 | 6 | 37 |
| Hold | 420 | 420 | 420 | Large relays | 9 | 4 | 1 | 0 | 2 | 87 |
| | | | | Relays | 5 | 2 | 1 | 0 | 6 | 87 |
| | | | | Users | 14 | 0 | 0 | 1 | 7 | 79 |
| Release | 582 | 583 | 583 | Large relays | 13 | 8 | 1 | 0 | 1 | 84 |
| | | | | Relays | 11 | 7 | 2 | 1 | 9 | 78 |
| | | | | Users | 15 | 0 | 0 | 1 | 7 | 77 |
| Settle | 5 | 10 | 14 | Large relays | 10 | 5 | 1 | 0 | 4 | 85 |
| Audit | 344 | 423 | 469 | Large relays | 22 | 12 | 3 | 0 | 4 | 71 |
| | | | | Relays | 22 | 16 | 2 | 1 | 11 | 64 |
| | | | | Users | 66 | 0 | 1 | 0 | 3 | 30 |
| Check | 72 | 105 | 113 | Users | 14 | 0 | 0 | 0 | 0 | 86 |

No relay was saturated. The last to arrive were users on machines with much stolen time.

## The work in between

Each page has the gain of each change, and what failed: [the holder](holder-cost.md), [queries and the takeover](takeover-cost.md), [the store and the runtime](store-and-runtime.md),
[the closing relay and the records](closing-relay-and-records.md), [failover and links](large-failover.md), and [the device's requests](moves-in-a-row.md).

On an idle machine, five unsaturated relays, three of them with three nodes, carried 12,000 movers with 402 contacts each. These are three alternating runs with fresh seeds:

| | `013c8072` | `4cb38678` |
|---|---|---|
| Deliveries per relay CPU-second | 32,820; 35,217; 33,640 | 34,983; 39,306; 40,168 |
| Stored bytes per delivery, just after the last release | 806, 738, 820 | 1,092; 1,017; 1,087 |
| Peak MiB | 482, 453, 480 | 542, 557, 578 |

The stored bytes rose in the flood too, by 27%. The likely cause is that the collector now waits for further deletions; that was not isolated.

`BenchmarkTakeover` with 140,000 movers ran once for each commit, side by side on 12 cores each. At `5e37c79b` the successor needed 7.9 ms per mover: 593 CPU-seconds for the arrival,
194 for the release and 318 for the devices' sync. `013c8072` took about twice as long, and then **failed** the benchmark's check with 306,894 surplus messages, so it printed no figure.

## What stands in the way

1. **The profile is flat.** The largest row has 9%. Halving the sum needs half of every row.
2. **Costs per connection, request and wake-up are 41%:** handshakes, HTTP, IMAP, link frames, the scheduler and fsyncs. They fall only with a protocol in which a mover
   makes one connection and one request per relay, and with fewer record writes. A mover still causes 3 handshakes, 5 HTTPS requests and 30 record operations.
   Dropping the post-quantum half of the handshake would save about 90 CPU-seconds in the arrival, and was not tried, because it weakens the connection.
3. **Huge pages are unproven.** Moving the heaps cost 100 CPU-seconds, 60 of them on small relays, whose garbage collection did not fall. The closing relay's fell from 178 to 70, together with fewer allocations.
   A test of handshakes beside a heap of 400 MiB gained between −3% and 10%. The small relays should probably go without.
4. **Memory.** The peak was 1,667 MiB against 1,536, on a leader, although the store's caches are 64 MiB smaller. The soft limit of 1,400 MiB probably lets garbage fill what is saved. That peak was not traced.
5. **Failover.** In the release a new leader needed 1.2 s to start its services, after the election and before the devices could reconnect. Chat had a p99 of 4.6 s against 2.

**Wrong guess:** that the large nodes' growth with size was most of the cost. On these machines `013c8072` had 17 store reads and 4.5 queries per mover, and already made 14,223, where `7bf8f4ca` had made 11,001 on others.
Queries, the collector and compactions together were 11% of its time, so removing them entirely could not have come near the target.
