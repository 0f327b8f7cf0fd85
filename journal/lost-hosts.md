# A verdict although 30 machines are lost in an hour

## Problem

The surge on 1,000 machines can run once, in about 58 minutes. An earlier run lost 3 of 100 machines in 55 minutes, so one loss every two minutes is the normal case. The simulator had been tested with one loss, during the schedule. The question for the large run is whether the promises hold when each relay is alone on a small machine, and machines really disappear.

## What would have spoiled the run

| Finding | How it was found | Change |
|---|---|---|
| A host that is lost between its check and the collection of its file counts as missing, and fails the report. Two minutes give that a probability of 63%. | Reading | The coordinator gathers all results in a last round. Treating every missing file as a loss was rejected: a checker that crashes would then hide its violations. |
| The audit knew only the relays that were lost before it began. A later loss failed its users, or blocked their connections for 10 minutes. | Reading | It reads the current list, and cancels the session. |
| A round waits one silence timeout for a lost host. With 3 minutes, another host is lost meanwhile in 78% of the cases, and there are about 15 rounds between phases. | Reading | `--silence-timeout`; 45 s gives 31%. |
| A node that restarts waits for both peers. A scheduled kill would stop a relay for good if it had lost a node. | Reading | Such faults are skipped, and the report shows that. |
| The client kills of 694 hosts would fill the timeline's 200 entries, and hide all later faults. | Reading | Overlapping faults of one entry and target merge. |
| Every host imported the events of all 350,000 movers. | Measured below | A user's events go to the hosts of that user's contacts. |
| Two of a mover's three record relays were lost, so the holder waited its 6 minutes, and the audit came first: 38 false violations. | 1,000 host processes | No verdict on that pair, but only if the audit began within 9 minutes. Waiting instead would cost over 100 core-hours. |
| Each message of a user on a silent relay waited for its timeouts. A frequent writer was 42 messages behind when the schedule should have ended. | Rehearsal | Such users stop writing. |
| [A device kept its connection to a frozen node](bugs/retries-keep-a-silent-connection-open.md). | Rehearsal | Fixed in the client. |
| In both rehearsals, one online mover reached five contacts 12.7 minutes after the release. The one that I traced had moved meanwhile. At full size that can be after the start of the audit. The time matches a second upload that waits for the claim of the first, whose batch to a lost relay has no outcome; I did not confirm that on the holder. | Rehearsal | At first, no verdict on such a pair. That rule hid [a bug](bugs/dead-relay-renews-a-claim.md), and is gone. |

Half of the rehearsed losses are `SIGSTOP` and not `SIGKILL`. The frequent writer and the frozen node need that: a killed process refuses connections at once, and a lost machine does not.

With synthetic events of the real shape, one of 694 hosts checks 204,774 updates of 133,270 movers in 16 s, and keeps 437 MiB live. It imports 43 MB, where all movers have 113 MB. In proportion, all would keep over 1 GiB live, which the collector's target of 300% turns into more than the machine's 4 GiB.

## Rehearsals

`thousand-hosts` ran on 1,000 host processes at `af41cebd`, with 30 of them lost, in 527 s, with 18,877 threads and 30 GiB. It judged 92.5% of the pairs, and failed with the 38 false violations above. At `3e3a848d` the same run passed, on 92.3%. That commit still had both rules for an early audit, and did not count what each left without a verdict. Online devices applied the slowest 1% of the updates over 5 minutes after their release, although the longest delay that the report attributes to a loss is 2m12s. I did not trace that; a device that idles on the frozen node would explain it.

`vostok-surge` with 20,000 users on 60 relays and 126 host processes lost 7 hosts: the coordinator, three relays, one node of three and two more hosts with users, from the arrival to the check. At `673d5569`, with the default timers in real time, it failed with the two findings above; the checker reported the frozen device's message as a violation. At `d988784b` and time scale 3 it passed, on 83.0% of 1.4 million pairs.

## Users per host

The busiest host's share of the movers' contacts in `vostok-surge`, relative to the mean:

| Hosts with users | 694 | 700 | 750 | 1,000 |
|---|---|---|---|---|
| Index modulo the count | 1.03 | 2.28 | 4.45 | 12.44 |
| A hash of the index | 1.23 | 1.20 | 1.24 | 1.22 |
| **Blocks of consecutive users, each rotated by a hash** | 1.18 | 1.15 | 1.14 | 1.29 |

The rotation gives every host the same number of users and mix of relays, and lists them without a scan of the population. At 694 hosts it is worse than the old rule.

## The audit

A mover who leaves before the releases gets each update twice, so the closing relay served 25 million copies of mail that the audit also read elsewhere.

| Option | Result |
|---|---|
| Fetch only the headers there | Not built: the relay assembles a slice for any header, and derives another Message-ID for each copy. |
| Read the stores directly | Not built: nothing would show that the mail can be fetched. |
| Detach the followers and read from all three nodes | Not built: three relays of one domain would send mail. Relay 5 would limit the audit at 83% of the time. |
| **Read the former mailbox only if the current one lacks an update** | Chosen. The copy that counts is the one that outlives the closing relay. The copies that stay behind are inspected only for a sample, and for all recipients of chat. |

Three alternating runs of 4,000 users on 12 relays, with 402 contacts each, at a load of 60 to 160 on 32 cores. Both commits found and decrypted the same number of deliveries for each seed.

| CPU-seconds in the audit | `dae6a99c` | `3f8fa8e6` |
|---|---|---|
| Closing relay | 2.6, 3.3, 2.8 | 0.18, 0.10, 0.17 |
| Leader of relay 2 | 6.1, 7.3, 5.9 | 7.2, 5.6, 5.6 |
| All relays | 25.9, 31.5, 26.6 | 28.0, 22.2, 21.9 |

The real times, 24 to 55 s before and 35 to 38 s after, show only the load.

**Wrong guess:** that the closing relay alone sets the length of the audit. At full size relay 2 serves 24 million updates from its leader's 4 cores, and relay 5 serves 5 million from one. So the audit should get only a little shorter on those machines. The leader's profile is flat: reading slices 17%, handshakes 14%, writes 12%, assembling 9%, the followers' tunnels 6%. Hosts that are lost before their users move also leave gaps, for which former mailboxes are read after all. `--stop-audit-at` bounds the cost instead, at the price of a smaller judged share.

## What a fault did

A list of delays per fault and user would grow with the run, so each host keeps ten sums and maxima per entry of the scenario. Counting a delay for every fault on its path was rejected, because a fault of the closing relay is on the path of every mover. It counts for the fault that began or ended last before it. That is a correlation: the paragraph for delays without a fault shows the background.

The plots had a fixed width of 900 units, which made their text 4 pixels high on a phone. They now use percentages across and pixels down.
