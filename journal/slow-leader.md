# A leader that is short of CPU time

## Problem

In the [surge on 500 machines](thousand-machines.md), an election chose a node with 49% of its time stolen. It led for 17 minutes with 1.3 cores,
beside two followers that were 90% idle, and 20,338 updates were late. The rule for [slow leaders](damage.md#slow-leaders) ignored it on purpose:
an earlier version had made an overloaded leader hand over to an equal node, because an idle follower always commits faster.

## Telling a slow node from overload

| Option | Verdict |
|---|---|
| Compare commit times, or the nodes' utilization | An idle follower wins both under plain overload. That had failed before. |
| Read steal time, pressure and the cgroup's quota | Not built. Each covers one cause, and an idle node shows little of what it would get under load. |
| Try each node in turn | Not built. A change of leader drops all connections, at the worst time. |
| **Every node keeps the same number of threads busy for 0.5 s, and reports the CPU time that its process got** | Chosen. The threads only fill idle time, so a saturated leader and an idle follower measure the same quantity. |

Some kernels count stolen time as the process's own, so the share of steal in `/proc/stat` caps the result. No machine here could be made to steal, so
only the arithmetic of that cap is tested. Cores of different speed are not compared.

With the figures of the failed run, the leader could get about 1.8 cores and a follower 3.4. The required factor is therefore 1.5, and not the 3 of
the commit times. Four more wins than losses, 5 s apart, keep a burst from causing a handover, and the penalty of 5 minutes allows at most two handovers in that time.

The measurement costs CPU time, so it needs a symptom, backs off to once in 2 minutes, and uses at most four threads per core that the leader has used.
A follower with too few cores to win answers without measuring, which is the case under plain overload.
With a backoff of one minute, it took 2.6% of the relays' CPU time in `scenarios/surge-leader-kill` on a machine with a load of 300, where every leader was starved. No leader handed over there.

## What failed

| First version | Result |
|---|---|
| The symptom is a mean wait of 0.5 ms for a processor | A saturated leader had 0.35 to 0.56 ms, because [admission](overload-collapse.md) keeps the run queue short. The mean number of waiting goroutines was 3 to 8, and the threshold is now 0.5. |
| The leader must use 60% of its capacity | On four cores beside six busy processes it used 57 to 81%, since one goroutine commits. It is now 40%. |
| Raft's transfer, as for a full disk | Under load the next proposal was dropped before the successor had caught up. That ended the term, and an ordinary election followed after 0.7 s, which the lowest number wins. Proposals now wait for up to 1 s, and the transfer took 24 ms. |

## Measurements

`BenchmarkStarvedLeader`, in chat messages per second, with one core per node on a shared machine. Each row is one run.

| Busy processes on the leader's core | Before | Starved | Handover after | Afterwards |
|---|---|---|---|---|
| 1 | 10,600 | 4,600 | 32 s | 10,100 |
| 4, with the first symptom | 9,200 | 3,200 | 26 s | 7,400 |
| 1, at `068a9dda` | 8,300 | 5,200 | 32 s | 8,700 |
| 0, at `068a9dda` | 9,900 | 8,600 | None in 120 s | 7,400 |
| 12, with four cores per node, at `068a9dda` | 8,700 | 4,900 | 109 s | 7,700 |

No run of `BenchmarkSaturation` had an election at that commit. Its movers kept 0.37, 0.67, 0.69, 0.74 and 1.22 of their peak, at a load of 50 to 130. In runs between
those, `cc416306` kept 0.63 and 0.81, and a build without this rule 0.60 and 0.76. That is too noisy to exclude a small cost.

A second model tested it for half an hour on real processes. Of 6.6 million confirmed mails none was lost or repeated, with 17 kills or pauses within 0.3 s of a handover. Equal nodes,
three starved nodes, an unsaturated leader and bursts of 10 s caused none. A starved leader handed over after 25 to 59 s, always to the fastest node, and twice after over 100 s
while the shared disk stalled. The slowest of 96 senders then waited 4 to 5 s.

With several cores per node, other work on the shared machine left the followers only one or two, as it did for plain busy threads. That made the handover above slow, and prevented it in two other trials.
