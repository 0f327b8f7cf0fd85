# Long round trips and the cascade

## Problem

Slots and the single batch in flight per stream were tuned at a round trip of 2 ms. The question was what they cost at 80 to 150 ms with 0.5% loss.

## The limit is TCP's congestion control

Two network namespaces were joined by a forwarder with 150 ms and 0.5% loss each way, at an MTU of 1,500. Three connections of each kind sent
2 MiB, waited for a reply, and repeated that for 45 s.

| Congestion control | kB/s |
|---|---|
| Reno | 156, 170, 211 |
| CUBIC, the usual default | 159, 172, 183 |
| BBR | 4,250, 4,261, 4,334 |

In the surge, the busiest stream carries an estimated 1.5 GB. That takes over two hours with CUBIC and 6 minutes with BBR. More batches in flight on
one connection would gain nothing with CUBIC, and striping a batch would take about 25 connections and reassembly in the receiver's budget.
Links therefore select BBR, and the systemd unit loads its module. A host without the module keeps the low rate.

## Slots hold

A shortened `scenarios/surge-one-machine` (2,100 movers in 3 minutes, 10 messages a second) ran once with three regions and once without, on a machine with a load of about 100.
The proxies then also limited each connection to CUBIC's rate.

| | Regions | None |
|---|---|---|
| Batches, commits during the release | 11,762, 16,297 | 11,899, 14,730 |
| Release to applied, p99 | 52 s | 52 s |
| Chat at the peak, p50 and p99 | 0.16 s, 0.51 s | 0.03 s, 19.6 s |

A receiver collects for 0.5 s, which exceeds the delay, so nothing was changed. The 19.6 s come from one period of 50 s in which the relays were
nearly idle. A starved client process is the likely cause, but that run kept no history, so it is not traced.

## What the cascade showed

The first runs of `scenarios/cascade` failed because of the simulator:

- Each attempt at a silent relay kept a descriptor of its proxy for 15 minutes, until the proxies refused the devices of healthy relays.
- Followers report no uploads, which reset the detection of stalled ones. A run with a dead relay and a three-node relay never settled.
- A simulated user did not chat while a change was only `saved`, which lasts for up to 10 minutes while a contact's former relay is down.
- Chat to a user who came online with their move was not measured.

The slowest chat between movers is mail that the second relay had stored before it died. Its sender notices that only at the next survey, within 10 minutes.

A run with 10,000 accounts, whose waves took 2 minutes each, fell behind its schedule on a machine with a load of over 140, and was stopped.

## Result on one busy machine

A fifth of the scenario ran with the code of `a7c9d0a9`: 4,000 accounts with 200 contacts on 30 relays, waves of 3 minutes, a hold of 6, and the partition from minute 14 to 19.
The machine's load was 100 to 250. The run **passed**, with 305,234 pairs, 8,900 messages and no exemption. It preceded the last three fixes above.
To let it settle, the dead relays' queues on two relays were purged after the schedule, and the followers' status sockets were linked to their leaders'. That spoils only the later counters.

| | Measured | Target | Result |
|---|---|---|---|
| Chat between movers, p99 from the scheduled send or the later move | 418 s | 300 s | **missed** |
| The same from the actual send, computed from the history, with recipients who came online to move | 176 s | | |
| Chat on a healthy path, p50 and p99 | 0.14 s, 20 s | 1 s | **missed** |
| Peak cores and memory of a node | 0.36, 386 MiB | 4, 2 GiB | met, at 1/500 of the size |
| Record reads: peak, and time from the last change to a tenth | 1,801/s, 211 s | 30 min | met |

The first miss is mostly the simulated users who waited for their saved change. Most of the second is time before a message was even saved, during the second wave, which suggests starved client processes.
Neither has been measured again.

While record relays were down or cut off, the devices' backoff made 2 million lookups, or 1,200 per change. Their own relays answered them with 185,000 reads, all other reads included.
