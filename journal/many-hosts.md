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

**Wrong guess:** that 300 relays and all clients fit on one 8-core machine as a reference. The flood passed, but chat took up to 191 s. The cost per delivery was still within 12% of that on 4 and 16 machines (docs/scale.md).

## The full event

The figures are in docs/scale.md. What the run showed beyond them:

- **Backlogs grew between the old relay and the three popular ones**, from the faults until the last move. Around minute 30 the old relay had 1.77 million forwards queued, growing by about 7,000 per second, and one popular relay had 0.9 million updates for it. Every other destination had at most a few thousand. A 15 s profile showed the old relay's single commit loop busy for 11.4 s, half of that in reading drain backlogs from Pebble inside transactions: a user who moves late already has most of their updates waiting. When the moves ended the queue to one popular relay still stayed at 1.13 million for at least 20 s, so the limit of one batch of 128 messages in flight per destination probably binds too. That is not verified. By minute 37 the largest queue was under 100,000. `flood` does not show this: its mailboxes are in the cache, and its backlogs are seconds old.
- The killed leader of a three-node relay came back after one minute, needed a snapshot of 4.2 GB, and was a follower again 137 s later. The relay kept serving meanwhile.
- At the end, 3,790 of the old relay's 350,000 accounts were not draining. That is about the number who moved during the 20 s in which that relay was down, so the likely cause is that `move` returned once the announcement was queued and the device went offline before it could start the drain. Their mail waits in the old mailbox, which the device still fetches, but is not forwarded until the device runs again.
- **The audit was bound by the two largest relays**, at about 1,400 users per second, while the auditing hosts were more than half idle. On the old relay 39% of the CPU time went into reading each slice's payload from Pebble, one random read per message. Slices make a delivery cheap and move that read to the fetch.
- **Seeding took 11 minutes**, set by the slowest machine, while 254 cores waited. It is bound by deriving and signing 1.6 million contact certificates per host (`BenchmarkSeedProfile`). Seeding each mover just before its move would hide it inside the window, at the price of load on the measured machines.

## Not done

A run on 1,000 machines, and a real client for every offline user. The sudden death ran on one machine, because the hosts cannot compare deliveries to a user whose relay is gone: only the sender's host knows whether it had a device online to send again.
