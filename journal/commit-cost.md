# Fewer commits, Raft messages and Pebble reads

## Problem

A tenth of the surge on 17 machines spent, of 2,131 profiled CPU-seconds, 154 on Pebble reads, 111 on Raft and 104 on fsync. A small commit costs each node about 0.4 ms whatever its size, and a Pebble read about 10 µs in a mostly idle process, partly to grow the goroutine's stack.

## Changes

| Change | Effect |
|---|---|
| No append that only carries the commit index; reports on change; a timer in place of a polling watchdog; raw socket calls; reads share a write's round | Together, 30% to 43% less CPU on three nodes when idle or busy; see [segments.md](segments.md). They were not measured apart. |
| One row cache for views and transactions, and a Bloom filter per table for absent keys | Pebble reads fell from 154 to 62 CPU-seconds in the next run, which also had other changes. Most of the rest is scans. |
| 15 ms between commits after two callers met | Little. A commit takes 1 ms, so callers of a small relay seldom meet: 17,500 commits for 23,800 transactions in a 12-relay flood. |
| 50 ms while eight owners write in a second | 6,300 commits, and 38.6 CPU-seconds against 42.7, in one run each. Chat is exempt. |
| The next group is executed during a commit | No gain in `BenchmarkBlobs`, where applying the rows takes longer than executing them, and no cost while nothing waits. It is meant for a leader whose commits wait for the network, and that has not been measured. |

## Wrong guesses

- **Letting a read wait whenever writes were recent** made a lone client slower (2,500 to 2,900 µs per request, against 1,900 to 2,200): it waited for its own next write. A read now waits only after one has met a commit in progress.
- **Pacing every caller** would have limited the indexer and the queue to 20 steps a second, since they take one step per commit. The relay's own work is exempt.
- **The scrubber was not free.** At 256 KiB/s, with a flush per pass, it was 1% of the small relays' CPU time. It now runs at a quarter of that.

## No read lease

A lease would remove read rounds altogether, and would make a read's freshness depend on clocks, which a paused virtual machine breaks. With sharing, read rounds were 4,824 of 34,447 rounds in a tenth of the surge. That does not pay for a weaker promise.
