# The cost below the services: kernel, runtime and memory

All figures are single runs or local microbenchmarks on shared virtual machines, unless they say otherwise.

## Where the time goes

A fifth of the surge at its full rate, at eebe105, took 1,994 relay CPU-seconds, of which 1,825 are in the profiles. Rows overlap.

| Part | CPU-seconds | Note |
|---|---|---|
| Copying and clearing memory | 185 | Largely first touches and cache misses; about 42 are the store's |
| Allocation | 156 | |
| `write` to the store's files | 126 | About 3 s per GB |
| Scheduler | 93 | The monitor thread, which pprof does not see, was another 6% of a small relay under `perf` |
| fsync | 64 | 343,000 calls |
| Garbage collection | 55 | It was 30% of the closing relay at 7d59be1 |
| Applying rows | 53 | |
| Compactions, flushes | 24, 10 | |
| Stack growth | 34 | |
| Segment collector, scrubber | 14, 9 | |

It wrote 1.4 kB per delivery to store 857 bytes; the whole surge at 7d59be1 wrote 4.3 kB in its release alone. Most of that gain belongs to the services, which now store an upload once and index mail in long runs.

**Memory that a virtual machine has never used costs about 3 s per GB,** against 0.5 to 0.7 for reused pages, since the host has to map it. Freed blocks of 8 MiB go back to the host. That is why writes cost twice as much as fsyncs.

## Kept

| Change | Commit | Its own gain |
|---|---|---|
| Raw system calls for the log of a quiet one-node relay, and for cached reads | d5db961 | They do not wake the monitor thread. The prototype measured 9% of all CPU time. A time budget falls back to ordinary calls on a slow disk. |
| A row cache without pointers; collector headroom from the square root of scanned memory times allocation rate; a scrubber that keeps its rate while the store grows | d5db961 | No separate measurement is on record. Scrubbing fell from 846 to 342 bytes per delivery between the two cluster runs. |
| One socket call per 240 KiB of Raft data, not per TLS record | 7713ef0 | Not measured alone |
| [One follower per round](raft-rounds.md) | c3c526c | 16 to 37% of a small request on three nodes |
| The store's memory from 768 to 320 MiB | 4177ce0 | Mailboxes and drains now have tables of their own |
| Zeros ahead of small commits | 5e53b1c | 23 to 35% of a write and fsync; below |
| The collector backs off to 80 s while it frees nothing; whole stacks count against the heap's target; followers evict their log every 2 MiB | c89f3d9 | Not measured. Evicting whole segments (7713ef0) had left the large nodes' writes at about 3 s per GB, probably because those blocks went back to the host. |
| The buffer of change sets is reused on leaders too, and grows geometrically | d0fc413 | Not measured. Encoding was 10 of those 1,994 seconds. |

CPU µs per write and `fdatasync`, 500 interleaved calls each, ext4 without a journal:

| | 2 kB | 12 kB | 60 kB |
|---|---|---|---|
| Append | 133 | 213 | 273 |
| 256 KiB written ahead | 103 | 138 | 199 |
| The same with `O_DIRECT` | 98 | 127 | 163 |

An earlier test in [segments.md](segments.md) saw no gain from this, on a machine loaded enough to hide it.

## Reverted

5e53b1c, c89f3d9 and d0fc413 were taken out before any release. The last two served only speed and were never measured.
The zeros changed the segment format without a new version, and their test went with them. The raw system calls
of d5db961 [froze a relay](bugs/slow-fsync-freezes-relay.md) and are gone too.

## Rejected

| Option | Result |
|---|---|
| Profile-guided optimization | Half of the relays of one run had it, and the other half in the next. Small relays: 0.563 and 0.476 s with it, 0.521 and 0.475 s without. The build takes 7 CPU-minutes. |
| Transparent huge pages for the heap | A random access fell from 274 to 206 ns, but relays with them were no faster, and small ones took about 40 MiB more. Clearing huge pages was 7.5% of all samples. Large heaps were not tried. |
| `RWF_DONTCACHE` | 13 to 33% more than a plain append, where pages are reused anyway |
| `O_DIRECT` or eviction on leaders and single nodes | It would save up to 100 of those 1,994 seconds. But a cold read costs 49 µs against 2, so an estimated half returns in the window, and four times as much at fetch time. That moves work and saves none. |
| Twice the level 0 threshold, a base level of 256 MiB, 8 KiB blocks | `BenchmarkSurgeRows`: 19.5 against 21.7 CPU-seconds, which is under 0.3% of the surge, for more dead rows on disk |
| Value separation for large rows | Not built: all compactions are 1.2% |

## Left

Each is 0.3 to 0.7% of that run: the copy of a change set into the log's write buffer; Raft's and protobuf's copies of each entry; first touches of each larger memtable; and stack growth in the goroutine of each link request and queue attempt, which reused goroutines would avoid.

## Wrong guesses

- **Pebble was expected to dominate the followers.** All rows of the largest relay's release cost about 33 CPU-seconds in `BenchmarkSurgeRows`, with its reads.
- **Overlapping a group's execution with the previous commit** was built for leaders, and removed again (f7368cf has the last of it). It never showed a gain, and cost each read a second lookup.
