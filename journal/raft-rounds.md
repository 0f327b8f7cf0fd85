# One follower per round

## Problem

The whole surge at 7d59be1 had 330,723 Raft rounds. In its hold phase a follower used 0.09 cores for about 85 rounds a second, or 1 ms per round, although those rounds carried almost no data. A local profile agreed: fsync 16%, the write 9%, the scheduler 11%, sockets 14%, and applying rows only 8%. Four such shares (two followers, and the leader's side of each) put the rounds at an estimated 1,000 CPU-seconds of the 5,630 that the target allows.

## Options

| Option | Verdict |
|---|---|
| Followers apply rows late, in merged batches | Not built. Applying was 15 of the large nodes' 675 CPU-seconds in a fifth of the surge. |
| Raw `fdatasync` on followers, as on one node | Not built. A node whose disk hangs could no longer drop its users' connections. |
| Send a round to one follower, and batch for the other (c3c526c) | Chosen |

The follower that answers first gets each round. The other gets one merged append and one heartbeat per tick. A round that lasts 20 ms goes to both, and so does one every 2 s, which selects the faster follower again. A reply still follows two fsyncs. The third copy follows up to 100 ms later instead of at once.

The batched follower has the shorter log when the leader dies, and would waste the first turn of the staggered campaigns. So a node that refuses a pre-vote for a shorter log campaigns at once.

The same commit sends a report of mere progress once a second instead of four times. The two were not measured apart.

## Measurements

`BenchmarkRequest`, CPU µs of all three nodes per view and 2 KiB write; two alternating local runs on 3 cores of a shared machine:

| | One client | Eight clients |
|---|---|---|
| Before | 1,071, 1,228 | 705, 687 |
| After | 882, 1,035 | 444, 570 |

The benchmark's wall time, which is mostly its clients' sleeps, rose by 11 to 26%. Timing the commits themselves, in three alternating runs of 1,500, gave medians of 614, 660 and 588 µs without batching, and 708, 567 and 684 µs with it. The 99th percentiles were 1.2 to 1.4 ms, and 1.1 to 1.7 ms. A round no longer takes the faster of two fsyncs, so a follower's stall can add up to 20 ms.

## Applying in batches, again

In profiles of each large relay's third node in `scenarios/surge-leader-kill`, with 16 CPU-seconds in all, applying took 4.1%, and writing the log 9.1%. Of the 4.1%, 2.9 were inserts into the
memtable, which a larger batch does not save. So it was again not built.
