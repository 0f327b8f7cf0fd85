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

## Second run

The question is the same, now with [admission under overload](overload.md) and a cheaper move. The user machines have 2 cores, which the remaining budget pays for, and seed the movers before the start.
