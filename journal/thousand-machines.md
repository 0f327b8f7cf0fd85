# The surge on 1,000 machines

## The question

Do the promises hold when each relay is alone on a small machine, and machines really disappear? And where does the time of the whole event go?

One machine cannot answer either. Its 1,000 host processes carried 4,000 users, a five-hundredth of the event, shared one kernel and one disk, and were lost only when a script chose. The last whole surge ran before deliveries had IDs, on 36 machines, with 42 small relays on each of seven.

1,000 machines were refused, and 500 were the most allowed. Each relay kept its own machine: 296 of one core, and ten of four cores for the closing relay and the nine nodes of the popular ones. The users ran on the other 194. All are virtual, and their network is a userspace tunnel with a round trip of 3 ms.

## First run: a collapse

At `aa08452b`, with user machines of 3 cores. I stopped it after 7.5 of its 26 minutes, so it has no verdict. It cost 267 core-hours. No machine was lost.

The wave offers 1,170 movers per second from 0:30 to 5:30. These are the finished changes, from the progress lines of all hosts:

| Until | 1:00 | 2:00 | 3:00 | 4:00 | 5:00 | 5:30 | 6:30 | 7:30 |
|---|---|---|---|---|---|---|---|---|
| Thousands | 27 | 95 | 150 | 193 | 223 | 235 | 239 | 241 |
| Per second, since the column before | 890 | 1,140 | 910 | 720 | 490 | 400 | 73 | 32 |

The rate went on falling after the wave had ended: the relays had more work than they could do, and did it for clients who had already given up.

| Machines | Cores | Busy, core-seconds | Of that, the relay | The tunnel | Waiting for the disk | Stolen | Idle | Sent |
|---|---|---|---|---|---|---|---|---|
| Ten large nodes | 40 | 8,771 | 3,213 | 3,958 | 41 | 1,871 | 15,201 | 39 GB |
| 294 small relays | 294 | 25,613 | 5,240 | 13,667 | 310 | 8,595 | 185,852 | 20 GB |
| Users | 582 | 108,067 | | 16,051 | 2,641 | 24,164 | 402,591 | 107 GB |

These count from boot, so the idle time includes the start. The four machines that mattered, the closing relay and the three leaders, were 5 to 10% idle. The tunnel took about one core of each, and other tenants 8 to 53%, which left the relay 1.3 to 2.2 cores.

1. The closing relay had the slowest machine, with 53% stolen. It reached its limit of 16,476 connections within 90 s, and ran out of descriptors.
2. The popular relays followed after 3 minutes, at 51,476 connections each. A third of their sockets were in `CLOSE_WAIT`, and their listen queues had overflowed 2 million times.
3. A sign-up that timed out began again with a handshake, on all three nodes. A new connection evicted a working one, whose client reconnected. A mover whose drain order could not pass sent it as mail, on a further connection.
4. Handshakes took 26 to 36% of these relays' CPU time. On relay 2, the collector took another 32%, much of it for the stacks of waiting goroutines.

**Wrong guess:** that lost machines were the risk. The rehearsals tested losses at a five-hundredth of the load, and none overloaded a relay. The run on 36 machines had 5 cores for each large node, and never crossed the threshold.

`scenarios/surge-overload` reproduces the collapse on one machine, with real clients: at `5f25b065`, 270 movers per second on one core finished about 10 per second.

## Second run: a slow leader

The question was the same, now with [admission under overload](overload-collapse.md) and a [cheaper move](move-requests.md). At `f0dd4230`, with user machines of 2 cores, and `--set settle_timeout=8m`. It cost 673 core-hours. No machine was lost; one small relay was unreachable for a time in the arrival.

All 350,000 movers arrived, and nothing collapsed. **The run failed** in the release. The budget then ended the audit, after 61.8% of the pairs.

| Promise | Checked | Violations | What the examples show |
|---|---|---|---|
| Reach | 87,017,032 | 190,972 | 20,338 were late. Of the 170,634 missing, an estimated 95% were in mailboxes that the audit failed to read. The audit also began while 57 hosts still had mail queued, so loss is not excluded. |
| Forwarding | 1,770,566 | 11,124 | Mail that was still only on the closing relay |
| No repeats | 86,846,476 | 777 | Two payloads of one version. Not traced. |
| Budget | 123,282,277 | 78 | Two versions of one burst. Not traced. |
| Drain | 97,143 | 12 | Users of relay 5, whose audit that one-core relay refused as overloaded |
| No regression, privacy, devices agree | 101,442,764 | 0 | |

The checker exempted 47,491 further late updates for the partitions.

### Where the time went

The last audited update arrived 33.4 minutes after the start. **The limit is 17.5 minutes:** the last mover arrives at 5:30, and the hold takes 12. The hardware allows that: at the floor of 65,000 deliveries per CPU-second, the event needs 2,200 of the 350,000 core-seconds that the relays' machines have in that time. The closing relay, which is the busiest, needs about 700 of its 4,200 at the measured 1.5 ms per mover and 6.8 µs per update.

Times are in seconds from the start of the phase, and the shares are those of the cores until 90% had finished. "Network" is the kernel's time on packets; the tunnel counts as computing.

| Phase | Limit | Half | 90% | Last | Machines | Computing | Of that, the relay | Network | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Set-up | | 29 | 154 | 245 | Users | 75 | | 0 | 0 | 2 | 22 | |
| Arrival | 300 | 364 | 366 | 375 | Users | 38 | | 2 | 1 | 8 | 50 | The schedule, then the closing relay |
| | | | | | Closing relay | 64 | 41 | 6 | 0 | 13 | 16 | |
| | | | | | All ten large nodes | 29 | 17 | 4 | 0 | 14 | 52 | Followers: their leaders |
| | | | | | Small relays | 12 | 2 | 3 | 0 | 9 | 76 | Requests |
| Hold | 420 | 420 | 420 | 420 | Large nodes | 12 | 6 | 2 | 0 | 13 | 72 | The timer |
| Release | 300 | 1,245 | 1,256 | 1,256 | Leader of relay 2 | 35 | 33 | 3 | 1 | **49** | 12 | |
| | | | | | All ten large nodes | 20 | 14 | 2 | 0 | 13 | 63 | That leader |
| | | | | | Small relays | 10 | 2 | 2 | 0 | 8 | 80 | That leader |
| | | | | | Users | 11 | | 1 | 0 | 7 | 81 | That leader |
| Audit, cut short | | 514 | 530 | 557 | Users | 26 | | 1 | 1 | 8 | 64 | Relay 5 and the large leaders |
| Check | | 13 | 28 | 37 | Users | 39 | | 2 | 0 | 8 | 51 | Each other |

The relay's share on the two single machines is from their CPU profiles. Every user host has users on every relay, so all finish the release together. Its tail shows by delivery instead: half had arrived 244 s after the first release, 80% after 538 s, 90% after 762 s and 99% after 1,084 s. The peak rate was 540,000 per second, scaled from the audited share.

| Request | Typical | Slowest 1% |
|---|---|---|
| A relay change, until it is queued | 5.6 s | 102 s |
| From saving it until an online contact has applied it | 13.0 min | 27.5 min |
| Chat without a fault on its path | 0.066 s | 2.2 s |
| Chat with one | 0.73 s | 106 s |

### Why the last were last

- **Set-up:** slower machines. The last two had 28 and 37% of their time stolen, and the same work as the others.
- **Arrival:** more work on one machine. The closing relay was saturated at about 1,000 movers per second, and refused 460,000 connections.
- **Release:** a fault, and then a slower machine. The scenario kills the leader of relay 2 at 14:00. The election chose the node on which half of the time was stolen, and it stayed the leader, with about 1.3 cores, to the end. At minute 31 both its followers were 90% idle, and the leaders of relays 3 and 4 had nothing left but mail for relay 2.

### What it cost

The relays used 17,918 CPU-seconds in the window, which makes **7,850 deliveries per CPU-second** for all 140.7 million. The report says 4,847, because it divides only the audited deliveries; its bytes per delivery have the same error, and are really about 610 sent and 970 stored. The largest node had 1,923 MiB.

| Relay CPU-seconds | Arrival | Hold | Release and settling | Audit |
|---|---|---|---|---|
| Ten large nodes | 2,118 | 947 | 6,246 | 2,166 |
| 296 small relays | 2,364 | 573 | 5,670 | 3,201 |
| All, [on 36 machines](surge.md) before deliveries had IDs | 2,514 | 759 | 4,096 | 8,082 |

Layout, machines and code all differ from that run, so the table does not say which of them doubled the cost. The counts suggest the slow tail: its window had 1.9 million release rounds, 1.6 million lookups, 1.7 million polls and 3.4 million queries. On the slow leader, storing mail was under 10% of the time, and reads 27%; answering queries alone took 10%.

### What stands in the way

1. A leader that is short of CPU time keeps the lead beside idle followers, and they serve no reads.
2. A late delivery makes senders query and look up, which loads the relay that is late.
3. The repeats and second versions need tracing. `scenarios/surge-overload` with full contact lists and a slow relay in the release is the place to start.
4. The audit gave up on a relay that answered that it was overloaded, and the report's ratios ignored the audited share. [Both are fixed](audit-under-overload.md).
5. The smallest relays use 20 CPU-seconds each, nearly regardless of their users. That alone is about the whole allowance of 5,630.
