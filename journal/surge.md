# The surge on the new store, queue and lease

2027-01-08. Each row is one run on virtual machines of 8 cores, so none is a comparison of commits.

| Run | Commit | Machines | Deliveries per relay CPU-second | Verdict | Core-hours |
|---|---|---|---|---|---|
| A tenth of the surge | bbdbcc0 | 17 | 5,971 | 313 repeated updates | 21, with a soak of 850 seeds |
| A tenth, with faults | 0c241cc | 21 | 6,896 | 496 repeated updates | 24 |
| The whole surge | 18e75bd | 29 | | Aborted | 84 |
| The whole surge | 7d59be1 | 40 | 6,287 | 879 repeated updates; no other violation | 297, with up to 27 more machines for soaks and benchmarks |

The clusters cost 426 core-hours in all. The split between the rows is approximate.

The figures of earlier large runs are in `docs/scale.md` and `docs/results` at 7266670. That commit made about
6,000 deliveries per relay CPU-second and 178,000 per second in this scenario, without a verdict. **CPU time per delivery
has therefore not improved.** On one machine, in alternating runs, it got worse: `flood` went from 9,473 to 8,362,
`flood-sparse` from 812 to 709, and `flood-online` from 4,245 to 4,377.

In the committed report, the directory prefix of the hosts' logs was removed. Nothing else was edited.

## Why the first whole run was aborted

- The closing relay reached its limit of 20,000 descriptors, with idle HTTPS connections among them.
  Evicted devices reconnected: 750,000 handshakes for 243,000 movers. The last run had about 1.2 per mover there.
- Each drain order travelled as a mail message.
- A leader that was only busy was taken for a slow one, and handed over.
- The simulator's profiles took 7 GB on each host.

## Where the time goes

The target allows 5,630 CPU-seconds, and the last run took 22,378.

| Phase | CPU-seconds | Operations |
|---|---|---|
| Arrival | 4,946 | 1.05 million handshakes, 4.4 million signature checks of records, 3.7 million transactions |
| Hold | 1,868 | 0.58 million record operations, 0.32 million fsyncs |
| Release | 15,529 | 167 million stored slices in 53 million mailbox runs, 27 million forwards, 12.8 million Pebble scans, 12.3 million record operations with 3.9 million signature checks, 602 GB written |

- Arrival alone uses 88% of the allowance. It checks 12.6 record signatures per mover.
- The release writes 4.3 kB per delivery to store 1 kB.
- The closing relay limits the rate, at about 36,000 slices per second. It wrote 17.7 million index rows for
  19.7 million slices, so its mailbox runs hardly merge. Its profile: garbage collection 30%, then Pebble scans
  and `mailbox.rebuildState`.
- The three large leaders spend their time in `holder.loadTasks`, `holder.commitPart`, scans and garbage collection.

## Next

1. Find the cause of the repeats. The listed examples are two different payloads of one version in one mailbox
   (mover 49818, contact 30133), which suggests a second upload or a second release, not a repeated frame.
   All three runs with a verdict had repeats.
2. Keep the closing relay's mailbox state in memory, and forward a slice without an index row of its own.
3. Remove the record operations and signature checks per mover, in both phases.

Not run: twice the rate of movers, `scenarios/vostok`, `heavy-chat`, `surge-one-machine`, and 100,000 connected devices.
Not built: followers that end TLS, idle connections that survive an election, drain orders over links, and an upload
that is stored once.

## A fifth of the surge at its full rate

400,000 accounts, a wave of one minute, a hold of 4 minutes, and the faults scaled with them. Relays and users have separate machines.
One run each, with CPU profiles on.

| Commit | Per relay CPU-second | Sustained per second | Verdict | Largest node | Stored bytes | Core-hours, with soaks |
|---|---|---|---|---|---|---|
| 09b0179 | 7,574 | 326,649 | 1,816 repeats | 2,313 MiB | 1,040 | 69 |
| eebe105 | 14,113 | 376,462 | passed, no exemption | 1,553 MiB | 857 | 58 |

The repeats came from online movers, who redirected every contact of the closing relay as soon as it missed one answer, while a batch
was in flight. 1767090 fixed that.

At eebe105, arrival takes 702 of 1,994 CPU-seconds, the hold 277 and the release 1,013. The 296 small relays take half. The links between
all pairs of relays cost a fifth of the surge as much as the whole: 117,000 handshakes.

## The whole surge on 36 machines

The build of this run is not in the history; 26255ff9 took over its changes.
36 machines, 171 core-hours; the round's total is 833. It passed with no exemption: 17,535 deliveries per relay CPU-second and
462,259 per second. Its unedited report is in the history, as results/vostok.json of the docs at `e8142287`. The run at 7d59be1 had users and relays on the same machines and this one did not,
so the layout may account for part of the gain; the two runs of a fifth both had separate machines.

| CPU-seconds in the profiles | Arrival | Hold | Release |
|---|---|---|---|
| The closing relay | 404 | 75 | 352 |
| The nine nodes of the three large relays | 1,014 | 350 | 1,573 |
| 296 small relays | 1,096 | 334 | 2,171 |

| Operations, in millions | 7d59be1 | This run |
|---|---|---|
| Context switches | 109.5 | 43.6 |
| Fsyncs | 2.82 | 1.48 |
| TLS handshakes | 1.42 | 1.10 |
| Link batches | 3.67 | 1.39 |
| Mailbox runs | 53.1 | 10.6 |
| Pebble scans | 15.9 | 1.3 |
| Record operations | 17.7 | 9.8 |
| Record signature checks | 8.70 | 1.69 |
| Written gigabytes | 699 | 258 |

The target needs 2,400 CPU-seconds less. Arrival still costs 7.8 ms per mover, chat included, with 2.4 handshakes, 3.2 HTTPS requests,
4.6 IMAP commands and 13 record operations.
