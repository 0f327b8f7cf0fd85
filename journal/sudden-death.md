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
