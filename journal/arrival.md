# The cost of a move before its release

At dcdf494 the surge spent 14 ms of relay CPU time per mover in the arrival phase. The target is 6, and the
prototype has 4.2. **The target is missed:** a fifth of the surge at the full rate, on 33 machines, took 10.0 ms.
All figures here are single runs, and those from one machine shared it with other work.

| Per mover, arrival phase | dcdf494, whole surge | A fifth of the surge, afterwards |
|---|---|---|
| Relay CPU time, chat included | 14.1 ms | 10.0 ms |
| Record signature checks | 12.6 | 1.05 |
| Transactions | 10.6 | 6.3 |
| Record operations in the release phase | 35 | 13.6 |

The second column includes the changes to the store, the holder and the servers. The profiles split it into 4.4 ms on
the 296 small relays, 3.5 on the nine nodes of the large ones, and 1.3 on the closing relay. That run opens nearly all
links of the network for a fifth of the movers: 1.27 link handshakes per mover, whose client side alone is 0.8 ms.

## Changes

The counts are from 14 relays with 1,750 movers in a minute, on three cores.

| Change | Gain per mover |
|---|---|
| Verify a first record only when it is read or causes a conflict | 12.6 signature checks in the surge; 2.2 here. Not run alone on one scenario. |
| A busy relay sends its accounts' writes in the receiver's slot, and the receiver commits in it | 12.3 link frames to 8.1, and about 2 transactions. A move waits up to 0.8 s longer. |
| Sign-up and device links in one transaction | 1 transaction; with the slots, 11.1 to 8.0 |
| A device reads a known copy with `known_sequence` | 2.19 signature checks to 2.10 |
| After a sign-up, a slow exchange causes no direct reads, and the hedge delay grows with the sign-up's latency | Not measured. It avoids up to four handshakes per move when a relay is slow. |

The last four did not change the CPU time of that run (12.3 ms, then 12.4). At 30 movers per second, idle Raft and
commits with one member dominate. So `bench/arrival` offers only the requests, at a high rate: at 300 moves per
second on five three-node relays, a move cost 1.2 ms on the old leader, 2.0 on the new one and 0.2 on each
follower, with a p99 of 1.1 s.

## What remains

| Operation | Cost | Why it stays |
|---|---|---|
| The connection to the old relay: handshake, login, fetch, record read, drain | 1.3 ms | A change first applies the waiting mail, or it sends updates to addresses that contacts have left. A drain order over a link would save one request of that connection, but not the connection. Not built. |
| The handshake with the new relay | 0.7 ms | |
| Decoding and packing the upload | 0.9 ms | Every address and key packet is checked |
| JSON of the record exchange | 0.2 ms | A binary form needs negotiation with released relays. Not built. |
| Two signature checks when a report replaces a claim | 0.15 ms | Without them, the relay that wrote a record could erase it |
| Commits of small relays | 0.8 ms | Their movers are too rare to share one |

## The whole surge

In the [run on 36 machines](surge.md#the-whole-surge-on-36-machines), per mover: 7.8 ms, 1.2 signature checks and 6.8 transactions in the arrival phase, and
13.4 record operations in the release phase. 98 attempts of a change failed, in a run with faults.

## Overload

[A later design](overload-collapse.md) has solved this.

With all 15 nodes of five relays on one core, `bench/arrival` completes 187 of 200 offered moves per second without a
failure. At 600, the loaded relays lose their leaders within seconds, and 116 to 125 per second succeed. Its movers do not retry.

The hypothesis was that heartbeats wait behind the handshakes of new connections, so the accept loop was paced. Neither
variant is in the product:

| The accept loop waits for | Successful moves per second | Elections |
|---|---|---|
| One pass of the run queue per 4 connections | 52 | Yes |
| One pass of the network poller per 8, measured with a pipe | 22; 149 in a shorter run | Yes |

Other work could run on that core, so the cause is not established. One run logged a handover for slowness. Repeat this with a machine
per node. The slots may contribute, since they answer hundreds of movers at once, who then upload together.
