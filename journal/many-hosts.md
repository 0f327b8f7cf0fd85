# Running the event on many hosts

## Agreeing without a coordinator

The plan was a start time on the command line and nothing else. That leaves three things unknown to a host: when the relays of the other hosts have settled, so that the window can close; when the other hosts have finished auditing mailboxes on its relays, so that it can exit; and whether the start time leaves the slowest host enough time to seed.

| Option | Result |
|---|---|
| Fixed times for each phase | Not built. In the full run, seeding took under 250 s on many hosts and 678 s on the slowest one of the same size. Any fixed time either wastes every machine or breaks the run. |
| Every host polls every other | Not built: a million requests per round at 1,000 hosts. |
| **All-reduce of a maximum, in log₂ H steps** | Chosen. One operation serves as the barrier, picks the start time and the shared test keys, and decides "settled" (two quiet rounds in succession). |

A host that answers may take any time, and one that is silent for 3 minutes is reported and skipped. `smoke` gave the same 429 deliveries and 57 messages on one host and on seven.

## The climb

**4 hosts**, before slicing: 35,852 deliveries, no violation.

**16 hosts**, 80,000 users, with the rates and the faults of the full event compressed 25 times: 5,628,000 deliveries, 63,648 per second, 11 violations of reach. The one traced was the simulator's own: the device had applied the update 49 ms before its process was killed, and the record of the fetch was still in a queue. I had moved the inspection of fetched mail to other goroutines, to keep the 7 ms of a whole chunk out of the measured latency. With slices it runs inline. A kill between the client's commit and its event can still hide a fetch, so a restarted process now reads the mailboxes of its open devices before they acknowledge anything.

The same run showed that the audit would be the long pole: about 650 users per second in total, with idle cores on the auditing hosts and the largest relay the busiest process. That would have been 50 minutes at full size. The IMAP server then sent each message in its own write; it buffers them now. The audit also visits users in random order, because in order of index all hosts load the same relay at once.

A failure of one user used to end its host, and with it that host's relays. Now it fails the report and the run continues.

**Wrong guess:** that 300 relays and all clients fit on one 8-core machine as a reference. The flood passed, but chat took up to 191 s. The cost per delivery was still within 12% of that on 4 and 16 machines: 2,345, 2,612 and 2,576 per CPU-second at `0eeb6b6`.

## The first full run

It ran at `0eeb6b6` on 100 machines. Its window finished, but the result of its audit was lost, so it has no verdict. What it showed:

- **Backlogs grew between the old relay and the three popular ones**, from the faults until the last move. Around minute 30 the old relay had 1.77 million forwards queued, growing by about 7,000 per second, and one popular relay had 0.9 million updates for it. Every other destination had at most a few thousand. A 15 s profile showed the old relay's single commit loop busy for 11.4 s, half of that in reading drain backlogs from Pebble inside transactions: a user who moves late already has most of their updates waiting. When the moves ended the queue to one popular relay still stayed at 1.13 million for at least 20 s, so the limit of one batch of 128 messages in flight per destination probably binds too. That is not verified. By minute 37 the largest queue was under 100,000. `flood` does not show this: its mailboxes are in the cache, and its backlogs are seconds old.
- The killed leader of a three-node relay came back after one minute, needed a snapshot of 4.2 GB, and was a follower again 137 s later. The relay kept serving meanwhile.
- At the end, 3,790 of the old relay's 350,000 accounts were not draining. That is about the number who moved during the 20 s in which that relay was down, so the likely cause is that `move` returned once the announcement was queued and the device went offline before it could start the drain. Their mail waits in the old mailbox, which the device still fetches, but is not forwarded until the device runs again.
- **The audit was bound by the two largest relays**, at about 1,400 users per second, while the auditing hosts were more than half idle. On the old relay 39% of the CPU time went into reading each slice's payload from Pebble, one random read per message. Slices make a delivery cheap and move that read to the fetch.
- **Seeding took 11 minutes**, set by the slowest machine, while 254 cores waited. It is bound by deriving and signing 1.6 million contact certificates per host (`BenchmarkSeedProfile`). Seeding each mover just before its move would hide it inside the window, at the price of load on the measured machines.

## Making the simulator cheaper

In a reduced flood, the client processes used 293 µs of CPU time per delivery in the window: 26% for X25519, 17% for parsing certificates and 16% for garbage collection. Movers and online devices shared processes, so a chat message waited behind the key packets of a whole announcement.

Commit `cb1d141` raises the collector's target to 300%, limits a client process to 8 threads, puts offline users into processes at nice 19, and decodes the armor in the audit with one base64 call. The changes were not measured apart, and the pipelining of backlog batches also lies between the two commits. These are medians and ranges of three alternating runs on an otherwise idle 32-core machine, of `flood` with 10,000 accounts and a wave of 20 s:

| | `9101610` | `cb1d141` |
|---|---|---|
| CPU-seconds of the whole run | 911 (910 to 981) | 798 (753 to 806) |
| Audit | 14 s (14 to 15) | 12 s (10 to 12) |
| Chat at peak, p99 | 0.76 s (0.42 to 1.72) | 0.20 s (0.16 to 0.21) |
| Deliveries per relay CPU-second | 4,176 (3,646 to 4,300) | 4,175 (4,088 to 4,365) |

**Wrong guess:** that the clients inflated the relays' CPU time. The last row did not move. In a profile afterwards, X25519 was 36% of the clients' 206 µs, so little more is to be had without skipping work.

| Seeding the full event | Result |
|---|---|
| Everything before the start | 678 s on the slowest host. |
| Each host derives its own users' certificates and serves them | Not built: every host would need a connection to every other. |
| Contacts' certificates without valid signatures | Not built: the profiles would hold what no real one does. |
| **Online devices before the start, movers during the hold** | Chosen. The schedule started 67 s after the command. After 10 more minutes, before the first release, all but a few hosts had seeded every profile. |

Equal machines differ in speed, and all wait for the slowest. So the share of users who run a real client is no longer fixed: a host that has read its mailboxes runs clients until a set time.

Two rehearsals on 16 machines with 80 cores ran the event's rates and faults with a tenth and a twentieth of the users. Neither had a violation. In the first, with one batch in flight per destination, three relays' queues to a fourth grew to over 200,000 each once its leadership had passed to a slow machine, and the run sustained 62,312 deliveries per second. In the second, with [pipelined links](links.md) and [the store's changes](large-relays.md), it sustained 77,784. They also exposed an error in the report: between hosts, the first change of a burst was taken to be released one hold after it. That alone put the p99 from release to applied at 28 s in `vostok-short`, whose bursts last 27 s.

## The second full run

It ran at `a50194b`. In minute 37 the provider lost two of the 100 machines, with six one-node relays and the histories of 40,000 users. No verdict was possible, so I stopped it. Two defects had shown by then:

- **A restarted follower never caught up.** After each snapshot, the leader trimmed its log by 64 MiB per tick, much faster than the follower replayed it. The follower installed at least five snapshots in 13 minutes. One of the lost machines was that relay's leader, so the relay stopped: its only current node could not commit until the follower had another snapshot. For the first minute the follower also refused that snapshot, because it still waited for the rest of the dead leader's. Nodes now keep the entries that a connected peer lacks, up to 2 GiB, and a new transfer ends an old one. Both have regression tests; both were in the last run. The earlier tests wrote nothing while a node caught up.
- **The closing relay was slow after its restart.** The queues to it grew to 2.3 million deliveries within three minutes, and were shrinking two minutes later. [large-relays.md](large-relays.md) has the profile. Its 8 threads were confined to 4 cores, on a machine with 19% steal time.

A host whose schedule timed out, as happens when its users' relay is gone, also wrote no result. It does now.

## The third run

A repetition on 100 machines, at `85f389c`, lost a machine after about 10 minutes. That made three losses in 55 minutes, so 100 of these machines would seldom have survived a whole run. The last run therefore had 32 larger ones. The time that was left did not suffice for the default hold, so it ran with 4 minutes; docs/scale.md has its figures.

In it, the killed leader came back, installed one snapshot in 26 s and was level with the others at the next reading, 3 minutes later. The audit took 10 minutes, against more than 20 in the first run. Reading the mailboxes outlasted `audit.apply_time`, so only 4% of the deliveries were applied by a client. When all 20,000 online users connected at once, followers of the three-node relays briefly lost their leaders, and one relay changed its leader; I did not investigate that.

## Budget violations on overloaded hosts

`vostok-short` on 4 machines reported 47,477 budget violations. The machines were saturated, and the offline devices, at nice 19, ran late. In all five examples the mover's first and last change were 35 to 60 s apart, where a burst lasts 30 s, so a second set was allowed. The movers' own hosts counted 540 more bursts than the schedule has. The recipients' hosts know only the schedule. I left the check as it is, because the remedy, judging repeats on the mover's host alone, would weaken every run without faults.

On one 8-core machine the same scenario had 1,258, and these were real. Both movers that I traced saved a change about 8 s before the release, and their starved devices made the next request to the relay only after it. With the default timers a device has at least 2 minutes. Some of the 47,477 may be of this kind too.

## Fitting the event on 13 machines

The compute budget had room for one more run, of 140 core-hours, and that run should use the default timers. Its schedule takes 44 minutes on any number of machines, so fewer machines leave more for the audit: of 8 cores each, 16 last 65 minutes and 13 last 80. But each of 13 has 2.5 times the share of the last run. I measured a run of one hundredth of the event (`vostok` with 20,000 users on 40 relays at time scale 15, on a busy 32-core machine) and extrapolated. The relays' figures come from the run on 32 machines.

| Per host of 13: 10.8 million deliveries | Measured | Extrapolated, before | Extrapolated, after |
|---|---|---|---|
| Seeding, CPU-seconds | 200 to 290 µs to sign a certificate | 2,900 | 1,000 |
| Offline movers in the window, CPU-seconds | about 210 µs per delivery | 2,100 | 2,300 |
| Online devices, CPU-seconds | 0.5 s per device | 1,000 | 1,000 |
| Relays with the busiest node, CPU-seconds | | 3,900 | 3,900 |
| Disk: relays with the largest node | | 12 GB | 12 GB |
| Disk: offline profiles | 418 kB each, or 24 kB compressed | 13 GB | 0.8 GB |
| Disk: online profiles with their logs | 1.4 MB each | 2.9 GB | 2.9 GB |
| Disk: certificate cache and history | 736 B per user, 127 B per delivery | 1 GB | 2.9 GB |
| Checker | 170 B live and 7.5 µs per delivery | | 1.8 GB live, 80 s |

The machines have 24 GB of usable disk, so the run would have filled it. The CPU time fits into the 14,400 s that 8 cores have in the 30 minutes of moves, but on a machine three times slower the seeding would have lasted into them.

**Certificates.** Each process signed nearly every contact's certificate anew, because it cached only 100,000 of 2 million. The processes of a host now share a sparse file with a checksum per slot, so a host signs at most 2 million instead of 11.6 million. `client.Seed` takes the encoded form, and no longer needs it parsed.

**Profiles.** A mover's profile cannot be deleted, because the audit needs its credentials and should run its client. It is compressed while it is closed. These are means over 146 profiles of 418 kB, except for the first row, which comes from a whole run:

| Zstandard | Size | Time, with reading the dictionary |
|---|---|---|
| Fastest level, no dictionary | about half | not measured |
| Fastest level, the seeded certificates as dictionary | 112 kB | 7.5 ms |
| **Default level, the same dictionary** | 24 kB | 9.6 ms |
| Next level, the same dictionary | 19 kB | 20 ms |

**Wrong guess:** that the fastest level was enough. My first test, with 218 contacts, gave 14 kB, but that level misses most matches in a larger dictionary. Seeding each mover just before its move was not built: it would not shrink the profiles of those who have moved, and would put the work into the window.

## A real client for more users

The last run applied only 4% of the deliveries because clients ran after all mailboxes were read, and reading used up the time. The audit now decides for each user: a host that is ahead of an even pace adds a real client, and one that is behind does not. It needs no estimate of any speed, and ends on time unless reading alone takes longer. In the rehearsal below, with a limit of 50 s, it took 54 s. Users of small relays get their clients first, because the two largest relays have bounded the audit before. The sample is therefore not uniform, which the report states.

**Wrong guess:** that one fetch for both the checker and the client would make this much cheaper. In a profile of 256 CPU-seconds with a client on every device, the checker's whole part was 22 s, and 17 s of that was inspecting and decrypting, which a shared fetch would keep. The checker therefore still fetches by itself, and sees and judges what it did before. The client's part was:

| Part | CPU-seconds | Change |
|---|---|---|
| Decrypting and verifying | 76 | None: two Ed25519 verifications and one X25519 per update. |
| Seeding | 47 | Cached certificates. The client stays open after seeding. A new profile gets the current schema at once, where the migrations had taken 16 s. |
| Merging and storing | 25 | None. |
| All of it, once per device | × 1.34 | One device for a user whom the check does not need. |

The audit also moved from the simulator's own process into one client process per 4 cores, because the SQLite library has one lock for all allocations. The changes were not timed apart.

These are medians and ranges of three alternating runs on 8 cores of an otherwise idle machine, of `vostok-short` with 3,000 users and 207,902 deliveries. The CPU time is that of the clients and the checker's fetches, without the relays. In the third pair the machine's host was busy.

| | `2331979` | `1f1349b` |
|---|---|---|
| Audit with a client for every user, CPU-seconds | 283 (268 to 319) | 176 (163 to 242) |
| The same, real time | 49 s (47 to 61) | 29 s (27 to 43) |
| Audit without optional clients, CPU-seconds | 34 (32 to 39) | 37 (35 to 55) |
| The same, real time | 6.2 s (6.2 to 7.8) | 6.5 s (6.2 to 11.1) |
| Clients in the window, with seeding, CPU-seconds | 42 (41 to 43) | 47 (44 to 61) |

A quarter of the old figure is the further devices, which optional users no longer run. The archives cost about a tenth in the last three rows. The certificate cache gains nothing at this size, where the old cache held every user. Extrapolated to 13 such hosts, with a tenth added for the network, reading takes 7 minutes and clients for all users 27. An audit of 20 minutes should then apply about two thirds of the deliveries, or one third at the speed of the third pair.

A rehearsal ran `vostok` with 20,000 users, 65 relays and all kinds of its faults on 13 hosts on one machine, with the default timers at time scale 12. It had no violation in 1,403,451 deliveries. With 300 relays it failed to start, with no ephemeral port left on the one machine: each relay that a partition can hit needs two for every other node.

## 1,000 hosts on one machine

Nothing in the protocol broke; docs/scale.md has the figures. The limit was the machine's 32,768 process IDs: 100 hosts used 2,950. Hosts now start no proxy without relays, and no second client process for a single profile, and 1,000 use about 21,500.

After a host was killed, the ten hosts that read from it waited their 3 minutes at the same time, not in succession. The ten that it would have read from lingered for another 30 s.

## The run with the default timers

It ran at `50da953` on the 13 fastest of 16 machines, and took 80 minutes and 141 core-hours. The extrapolation above held: seeding ended within 9 minutes, the fullest disk kept 9 GB free, and the audit ended on time with 51% of the deliveries applied by a client. It failed for two unrelated reasons; docs/scale.md has the figures.

**The simulator cut off eight relays.** When the leader of a three-node relay was partitioned, its proxy ran out of its 20,000 descriptors, presumably on the users' connections that the node now passed to the new leader. The proxy treated that as fatal, and it also carried the inbound routes of eight other relays. I noticed only when the run did not settle, because I had watched progress, memory and disk but not the queues. The remaining budget covered no second run, so I started another proxy on the same ports. About 1.2 million queued deliveries then arrived within a minute, before the checker's deadline, which counts from the last injected fault. A replicated node's routes now have a proxy of their own, which retries `EMFILE`.

That accident was the longest outage in any run of this size, and lost nothing. It also showed two things:

- `node list` said that any node could be stopped while a follower lacked 34,000 entries. Redundancy now needs followers within 1,024.
- When the backlog and that follower's snapshot came at once, the relay changed its leader twice in 7 s. The Raft loop writes to the disk itself, so I suspect that it was blocked for over an election timeout. That is not verified or changed.

**Three movers sent a second set without a fault.** All three made their last change in the same two seconds, 12 s after the killed client processes had restarted. Their outbox relay closed every new HTTPS connection after 5 s, twice in succession, so they failed over and went offline before they could cancel. The clients logged 359 such errors within 19 s, while that relay kept its leader and answered on its open links. That matches the [pacing of uploads](overload.md), though no log records it. On one node a paced connection waits in the kernel's backlog; on three it waited in a queue whose 5 s timeout was meant for a change of leader. It now waits up to 30 s while a listener is open. A longer congestion would still cause a failover, since a device cannot tell it from an outage.

The preload of mailbox states did what the benchmark predicted, as far as two runs on different machines can show: after the old relay's restart the largest queue reached 275,000 instead of 760,000. The collector's target raised the largest peak memory from 1.7 to 3.1 GiB, and the cost per delivery did not fall.

## Not done

- **A passing run with the default timers.** It takes about 140 core-hours, or 100 with the shortest audit, and 24 were left.
- **1,000 machines.** Starting them alone takes about 180 core-hours.
- **A verdict on 100 machines.**
- **A real client for every offline user** of the whole event. By extrapolation, the audit would take an hour on these 13 machines.
- **The sudden death on many hosts.** The hosts cannot compare deliveries to a user whose relay is gone: only the sender's host knows whether it had a device online to send again.

## Host roles, and real power loss

2027-01-08. Users and relays shared every host, so cutting a machine's power destroyed part of the history, and its pairs
could not be judged. `hosts.txt` now gives a host a role. A host without users holds no history, so it can restart with
`--resume`, and every pair is still judged.

Rehearsal at 7713ef0: `scenarios/sudden-death-many-hosts` with 50,000 accounts, a 3-minute hold and a 75-second wave, on 29 machines
with 60 ms round trips and 0.1% loss. Three machines with 51 relay nodes lost power at the peak of the releases, and three others were
then partitioned for 45 s. All 3,508,535 pairs were judged, with no violation and one exemption. Save to applied: p50 5.6 s, maximum 293 s.
The simulator does not know of a partition that the machines' network makes, so its "healthy" latencies include those paths.

It cost 73 core-hours, of which the run needed 20: the machines were idle for the rest. An earlier attempt, which was
never finished, cost about 36.
