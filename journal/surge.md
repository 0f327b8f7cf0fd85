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
