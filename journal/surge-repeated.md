# The surge on 36 machines, repeated

## The question

The surge made 17,535 deliveries per relay CPU-second [on 36 machines](surge.md), and 7,850 [on 500](thousand-machines.md) with newer code.
Did the code or the layout halve the figure? And does the newer code keep its promises at full size when no machine is starved?

One machine carries a seventieth of the event, where the fixed costs of links decide the figure, so it cannot tell.
The layout of the first run is the smallest that is known to carry the event: 19 machines of 8 cores for the users, ten of 5 for the largest nodes,
and seven of 8 for the other 296 relays.

A second question shares the cluster: how much memory and CPU time do tens of thousands of online movers need, and what fails first, when their relay
dies without notice? A tenth of that event, on 12 machines, sizes the full run. One machine holds a hundredth.

## First run: the code of the failed run's day

At `56fe1e15`, seed 1, with CPU profiles on. It cost 177 core-hours, and no machine was lost. **It passed:** all 140,700,000 deliveries were audited,
with no violation and no exemption.

| | 36 machines, before deliveries had IDs | 36 machines, `56fe1e15` | 500 machines, `f0dd4230` |
|---|---|---|---|
| Deliveries per relay CPU-second | 17,535 | 13,307 | 7,850 |
| Relay CPU-seconds: arrival, hold, release | 2,730, 880, 4,410 | 3,244, 1,334, 5,995 | 4,482, 1,520, 11,916 |
| The fetch of all mailboxes | 8,082 | 5,749 | |
| Record signature checks, millions | 1.7 | 4.4 | |
| Fsyncs, millions | 1.5 | 2.3 | |

So both mattered. On the same layout the newer code needs 2,550 CPU-seconds more, and the 500 machines with their slow leader added another 7,300.
Each column is one run on different virtual machines, whose speed varies by up to a factor of 2, so the counts are firmer than the times.

The last update arrived 20.6 minutes after the start. The limit is 17.5, and the last mover arrived 129 s late.
Times are in seconds from the start of the phase, and shares are percent of the cores until 90% of the hosts had finished.

| Phase | Half | 90% | Last | Machines | Computing | Of that, the relay | Network | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Setup | 120 | 157 | 191 | Users | 66 | 0 | 1 | 3 | 4 | 26 |
| Arrival | 308 | 349 | 429 | Large relays | 20 | 11 | 3 | 0 | 9 | 69 |
| | | | | Relays | 13 | 8 | 2 | 1 | 17 | 67 |
| | | | | Users | 66 | 0 | 2 | 2 | 8 | 22 |
| | | | | Host 26 (relay1.test) | 49 | 32 | 4 | 0 | 12 | 34 |
| Hold | 420 | 420 | 420 | Large relays | 7 | 3 | 1 | 0 | 6 | 86 |
| | | | | Relays | 7 | 3 | 2 | 1 | 12 | 79 |
| | | | | Users | 11 | 0 | 1 | 1 | 9 | 79 |
| Release | 485 | 486 | 486 | Large relays | 15 | 10 | 2 | 0 | 8 | 75 |
| | | | | Relays | 16 | 10 | 2 | 1 | 17 | 63 |
| | | | | Users | 14 | 0 | 1 | 1 | 9 | 75 |
| | | | | Host 28 (relay2.test-node2) | 25 | 20 | 3 | 1 | 12 | 59 |
| Settle | 8 | 14 | 24 | Large relays | 11 | 5 | 2 | 0 | 20 | 67 |
| | | | | Relays | 14 | 8 | 2 | 0 | 21 | 63 |
| | | | | Users | 25 | 0 | 1 | 5 | 15 | 54 |
| Audit | 275 | 430 | 444 | Large relays | 19 | 10 | 3 | 0 | 12 | 66 |
| | | | | Relays | 20 | 14 | 2 | 0 | 19 | 58 |
| | | | | Users | 55 | 0 | 1 | 0 | 7 | 36 |
| | | | | Host 28 (relay2.test-node2) | 41 | 31 | 3 | 0 | 5 | 51 |
| Check | 75 | 97 | 110 | Users | 14 | 0 | 0 | 0 | 2 | 84 |

No relay was saturated. The last to arrive were users on machines with 12 to 24% stolen time, whose client processes had been killed at 4:00.

## Second run: slower, and one drain did not start

The question was whether the work on [movers](mover-cost.md) and [small relays](small-relays.md), which gains 38 to 45% over `8252bf8` on one machine, pays at full size.
At `7bf8f4ca`, seed 2027, on 36 other machines. It cost about 200 core-hours. **It failed,** with one violation of forwarding: 88 updates of one mover were only in
the old mailbox. The request for that drain had failed on the overloaded relay, so the device mailed an order. The relay has a key for orders only if
`drainorder.IsGeneratedPassword` accepts the password, which it does not for 2 of these 350,000 accounts. The device counts the order as given without that check, which is the bug. All updates were in time, and none was repeated.

| | `56fe1e15` | `7bf8f4ca` |
|---|---|---|
| Deliveries per relay CPU-second | 13,307 | 11,001 |
| Relay CPU-seconds: arrival, hold, release | 3,244, 1,334, 5,995 | 3,241, 1,732, 7,817 |
| In the profiles: the closing relay | 1,050 | 2,145 |
| The nine other large nodes | 3,881 | 5,924 |
| The small relays' share of their cores in the arrival, and in the release | 7.7%, 9.9% | 5.3%, 7.4% |
| Commits; Pebble scans; shed handshakes, in thousands | 1,114; 1,829; 42 | 775; 3,219; 195 |
| Garbage collection on the closing relay, and on the nine | 10%, 9% | 16%, 12% |
| Stored bytes per delivery | 856 | 744 |

The small relays became a quarter cheaper, as intended, and the ten large nodes cost 3,100 CPU-seconds more. One run on other machines cannot split that between
code and hardware. The closing relay's elliptic-curve arithmetic took 15% longer, but its store reads four times as long, so the machine alone is an unlikely cause.

- **A former relay now searches its backlog to answer a query** (`676a2bed`, which [prevents repeats](slow-relays-and-repeats.md)). On the closing relay, `drain.FindDeliveries`
  took 61 CPU-seconds of reads, and `mailbox.scanSelectedRuns` 91, where the scans of runs had taken 3. That explains only a part.
- **The lower memory limit (`cfd959fd`) failed:** the peak did not fall, and the collector's share rose. It is reverted, without a further run.
- **The handover for CPU time fired** five times on real stolen time. One leader announced it three times in 30 s, which is not traced. Its probes took 147 CPU-seconds.
- Leaders also resigned three times for slow commits.

**Wrong guess:** that gains on one machine carry over. There no relay is large, so the changes that cost the large nodes were never measured.

The last update arrived 21.6 minutes after the start, against the limit of 17.5. The last mover arrived 196 s late.

| Phase | Half | 90% | Last | Machines | Computing | Of that, the relay | Network | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Setup | 124 | 230 | 300 | Users | 58 | 0 | 1 | 2 | 6 | 32 |
| Arrival | 369 | 490 | 496 | Large relays | 20 | 11 | 3 | 0 | 13 | 64 |
| | | | | Relays | 11 | 5 | 2 | 0 | 7 | 80 |
| | | | | Users | 65 | 0 | 2 | 1 | 6 | 26 |
| | | | | Host 26 (relay1.test) | 56 | 36 | 5 | 1 | 8 | 31 |
| Hold | 420 | 420 | 420 | Large relays | 11 | 5 | 2 | 0 | 11 | 76 |
| | | | | Relays | 6 | 2 | 1 | 0 | 5 | 86 |
| | | | | Users | 23 | 0 | 1 | 1 | 5 | 70 |
| Release | 547 | 548 | 548 | Large relays | 25 | 18 | 3 | 1 | 11 | 61 |
| | | | | Relays | 13 | 7 | 2 | 1 | 6 | 77 |
| | | | | Users | 25 | 0 | 1 | 1 | 9 | 63 |
| | | | | Host 26 (relay1.test) | 54 | 44 | 4 | 1 | 8 | 34 |
| Settle | 10 | 15 | 21 | Large relays | 8 | 3 | 1 | 0 | 7 | 84 |
| | | | | Relays | 11 | 5 | 2 | 0 | 6 | 81 |
| | | | | Users | 18 | 0 | 1 | 5 | 7 | 69 |
| Audit | 402 | 494 | 614 | Large relays | 21 | 13 | 3 | 0 | 16 | 59 |
| | | | | Relays | 20 | 14 | 2 | 1 | 14 | 63 |
| | | | | Users | 62 | 0 | 1 | 0 | 7 | 29 |
| | | | | Host 28 (relay2.test-node2) | 40 | 27 | 4 | 1 | 22 | 33 |
| Check | 74 | 128 | 154 | Users | 14 | 0 | 0 | 0 | 2 | 84 |

## What stands in the way

1. The large nodes, and first the store reads of the closing relay. A comparison of both commits on the same machines would separate code from hardware.
2. A relay near saturation causes more work: shed handshakes, queries and release rounds all grew by a third or more.
3. Even without these, [the listed savings](small-relays.md#what-the-profile-shows-next) leave about 7,000 CPU-seconds, against the 5,630 of the target.

## A repeat that `test/faults` found

A contact had an update as a forward on one relay, and then added a second. The first went down, so the sender repeated the update to the second, and extended
that repeat to the first, which stored another copy when it returned. A repeat is no longer extended to an address that may already have the update (`77c63272`).
