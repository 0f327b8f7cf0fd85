# The sudden death at full size

## The question

When a relay with 350,000 users dies without notice, do 33 million pairs of movers find each other through the record relays, and
at what cost to the relays that take them? Does that hold while a second large relay dies, and a region is cut off?

One machine carries about 1,500 movers. There the fixed costs of links decide every figure, and other load on the machine decides the latencies.

## What a simulated user costs

| | Measured |
|---|---|
| A client: one move; one later `sync` | 0.12 to 0.15 CPU-seconds; 0.25 |
| A running client, for the whole event | 1.5 CPU-seconds, 4 MB |
| The leader of a popular relay, for each mover that it takes | 40 ms, with a tenth of the movers online |

The first rows are from profiles of 6,000 accounts on one machine, and the last from the second run below. I split it by phase, as an estimate:
13 ms for a move, 12 for a `sync` after the release, and 270 for a running device.

All movers cannot be online within the target of 2 GiB: a popular relay would have 140,000 connections of 48 KiB. The simulator therefore got
`movers.online_share`, and `movers.returns` for one later `sync` of the others.

## Two runs at a tenth

Both had 200,000 accounts on 300 relays, and 12 machines of 8 cores. They cost about 14 and 50 core-hours.

**With all movers online,** every machine was saturated, and the run was stopped after 6 minutes. The simulator's proxies used more CPU time than the relays: each
link passed two of them, and each device one. A link between regions now passes one, and the scenario gives devices none.

**With a tenth online,** a hold of 4 minutes and waves of 2.5, at `ede54cc1`:

| | Measured |
|---|---|
| Violations | 93 repeats in 16.7 million deliveries, so the run **failed**. None of reach. |
| Contacts with each update in time | 99.69%. The others waited for a sender who was offline. |
| Chat between online movers within 5 minutes | 99.38% |
| Chat on healthy paths, p99 | 0.51 s |
| Busiest node | 2.1 cores, 1,486 MiB, 2.5 GB of disk |
| Record reads | 27,000 a second, and below a tenth 475 s after the last move |

Ten times that load does not fit into 4 cores. The leader's profile was flat: 6% answering lookups, 6% sending them on, 6% queries of mailboxes, 6% releases, 4% lists of uploads,
10% the collector. The peaks were in and after the partition, when running devices looked up every contact behind it. The run had 15 million lookups and 5 million polls.

## What the slow messages were

An earlier small run had a p99 of 33 s on healthy paths, and 16 violations of reach. It kept no history.

- **The 33 s were the machine.** A run with 6,000 accounts had a p99 of 69 s, and its slowest messages all fell into the three minutes in which the load average
  exceeded 1,000. They waited before they were even saved, behind the earlier sends of a few frequent writers. On machines of its own, the same code had 0.51 s.
- **The 16 violations did not recur** in 18 million pairs, so their cause is unknown. The next item could produce them, because it moved a change past the end of the schedule.
- **A send took 22 s while the user's only relay was silent.** It waited 10 s for the attempt of `Run`, and then made its own. A simulated user acts in order, so one frequent
  writer moved 9 minutes late. A send now leaves that case to `Run`.
- **A move off a silent relay took 6 s from the command line, and far longer beside `Run`.** The steps of `Run` held the locks of the announcement and of the drains while they waited
  15 s for each request to that relay. They now wait 3 s for a connection to a relay that is failing, once per step. The mailbox's own connection keeps its whole
  timeout, so a slow relay still counts as working again. In virtual time, the mean fell from 22 s to 11. Cancelling the steps for a command was rejected, because
  `vostok move` and `vostok run` are different processes.
- **Mail that the second relay had stored and lost** took up to 8.5 minutes from the recipient's move, because a sender surveys the relays every 10 minutes. That is within the
  promise of 20, and was not changed. Those recipients were offline until their move, and so were no online pair. In the full-size scenario they come online 14 minutes earlier
  (`waves.online_before`), and **its figure for chat between movers therefore does not contain this case.** `scenarios/cascade` still has it.

## The full-size scenario

The tenth decided four of its values. Each makes it lighter than the worst case.

| Choice | Reason |
|---|---|
| 3% of the movers stay online | At 270 ms each, a tenth would need an estimated 7 cores after the partition. |
| The others sync 5 to 10 minutes after their move | The relays are idle during the hold, and the new addresses then go out with the release. Later syncs would overlap the second wave or the partition. |
| The smallest popular relay dies | Its 88,000 earlier users move too. With the largest, the second wave would be as large as the first. |
| The second wave sends 30% to the two other popular relays, not 70% | A holder keeps 70 kB for each upload with a recipient on a dead relay. A node would have needed over 20 of its 24 GB. |

The machines are small and many, because each passes all its packets through one thread of a userspace tunnel.

## The full run

`scenarios/vostok-cascade` ran once, at `bbe3f73f`, on 128 virtual machines with 436 cores, and cost about 440 core-hours. No machine was lost, and every pair was judged.
437,589 users made 519,268 changes. **The run failed,** with 110,205 violations of reach in 175.9 million pairs. No other promise was violated.

| | Measured | Target | Result |
|---|---|---|---|
| Contacts with each update within 30 minutes | 96.2% | All | **missed** |
| Chat between online movers within 5 minutes | 99.98% of 40,841, with a p99 of 23 s | 99% | met |
| Chat on healthy paths, p99 | 2.6 s | 1 s | **missed** |
| Peak cores of a node, which was confined to 4 | 3.8 | 4 | met, but saturated |
| Peak memory of a node | 3,559 MiB | 2 GiB | **missed** |
| Record reads | 70,000 a second, and below a tenth 17 minutes after the last move | 30 min | met |

Beside the violations, the checker exempted 5,043,153 late updates for the partition, and 928,962 late and 577,570 missing ones for a sender who was offline or cut off.

The first death alone went as planned: all 350,000 moved on schedule, and the leaders answered the lookups of the later syncs with up to 3 cores. The whole run had 63 million lookups and
7.9 million polls. The second death then kept the two remaining leaders saturated for over 20 minutes.

### Where the time went

Times are in seconds from the start of the phase, and the shares are those of the cores until 90% had finished. The large machines had 8 cores, of which the relay could use 4.

| Phase | Half | 90% | Last | Machines | Computing | Of that, the relay | Network | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Set-up | 16 | 189 | 274 | Users | 61 | | 1 | 3 | 7 | 28 |
| Arrival, both waves | 1,152 | 1,152 | 1,153 | Users | 45 | | 2 | 2 | 13 | 38 |
| | | | | Leader of relay 2 | 43 | 33 | 4 | 0 | 11 | 42 |
| | | | | Small relays | 23 | 11 | 3 | 0 | 12 | 61 |
| Release | 2,084 | 2,191 | 2,259 | Users | 30 | | 2 | 1 | 11 | 56 |
| | | | | Leader of relay 2 | 45 | 36 | 3 | 0 | 9 | 42 |
| | | | | Small relays | 25 | 12 | 3 | 0 | 13 | 58 |
| Settling | 156 | 168 | 168 | Small relays | 8 | 2 | 1 | 0 | 8 | 83 |
| Audit | 309 | 421 | 505 | Users | 58 | | 2 | 1 | 9 | 30 |
| | | | | Leader of relay 2 | 49 | 42 | 3 | 0 | 11 | 37 |
| Check | 13 | 68 | 95 | Users | 26 | | 1 | 0 | 7 | 67 |

The relays used 47,640 CPU-seconds in the window, and the leader of relay 2 6,619 of them. From minute 12.5 to 32.5 that leader used 3.3 cores:

| The collector | Queries of mailboxes | Handshakes | Rounds of the holder | Storing mail |
|---|---|---|---|---|
| 29% | 14% | 6% | 5% | 1.5% |

### The violations

The report keeps five examples for each host, which are those of its lowest user numbers. These 320 are all that I could examine.

- **316 were late, by up to 176 s.** 308 of them were first-wave updates from relay 3 to relay 2, which arrived after minute 40 although their holds had ended by about minute 14. At minute 29,
  relay 3 still held 4.9 million updates for relay 2. From the counters, that stream carried an estimated 2,600 a second before the partition, and 10,000 after it.
  My explanation, which no experiment has tested: a stream has one batch in flight, so the largest sender gets no more turns at a saturated receiver than any other, and nothing ranks
  mail above the queries and syncs that saturate it. The oldest uploads were also among the last, so a backlog is not served in order. **Not fixed.**
- **4 were never applied on one second device.** Its `sync` in the audit was refused as overloaded, and the simulator ignored the second failure of any user who had ever used a dead relay.
  The device stored nothing, although the audit had just read the updates in its mailbox. That second error was not logged, so this is inferred.
  The simulator now gives up only while the device lists a dead relay, and logs it.

### What the run changed

- **A second move asked about every contact,** to learn whether the dead holder had delivered. One absent update decides that, so it now asks about 16 first. By my estimate these were most of
  the 44 million queries, at 100 µs each on the leader, whose cache was too small for 370,000 mailboxes. A test with 40 contacts makes 16 instead of 40. The gain at full size is not measured.
- **A response over IMAP was copied in parts,** which was 17 of the 156 GB that a leader allocated in the first 12 minutes. It is now passed on.

### Still open

- **Memory.** The leader stayed below 1.8 GiB through the first wave and its syncs. It passed 2 GiB in the second, and 3 GiB once 26,000 connections were waiting. Its live heap was then 1.7 GB, and no single
  item had over 17%. The run set no `memory_bytes`, so the relay took its limits from a machine of 32 GiB.
- **Slow chat** fell mostly into minutes 20 to 28, during the syncs of the second wave. Small relays had it as much as the two leaders. Six of those shared two cores, but I have not traced it.

**Wrong guess:** that lookups would be the flood. In the second wave, the leader spent about 5% on them. It was the failover of 82,000 users whose holder had died.
