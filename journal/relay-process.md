# What a small relay's process costs

## Problem

Go's profiler accounted for 420 of 508 relay CPU-seconds in one flood, and showed no dominant part outside [the links](links.md). `perf record -e cpu-clock -g` on a reduced flood showed what it misses: the runtime's monitor thread took 10% of the samples, and waking it 1.3%. That thread polls every 20 µs whenever a process becomes active, and most relays become active for one small request at a time. Page faults were 4%, `fdatasync` 4%.

## Method

`scenarios/flood` with 50 relays, 4,000 accounts, a 20-second wave and 277,192 deliveries. Four versions ran at the same time, on eight cores each of a 32-core virtual machine. Its host was busy in some runs, so the tables give each run, and only figures in one column compare. No run had a violation.

| Relay CPU, s; each row adds to the row above | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Before | `7834d03` | 26.6 | 27.5 | 25.1 |
| [Shared payloads](large-relays.md); 624 bytes stored per delivery instead of 659 | `810e320` | 26.6 | 27.4 | 25.1 |
| Chunks uploaded in binary form, not JSON and base64; backlogs read ahead | `4607575` | 25.5 | 26.3 | 24.0 |
| No timer in the governor; table files by kind of row | `4302f44` | 25.4 | 26.3 | 24.8 |

| Relay CPU, s; each row changes one thing in a later version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Defaults** | 22.8 | 18.4 | 17.5 |
| The kernel's timer slack | 24.9 | 20.2 | 19.4 |
| No priority for chat | 22.4 | 18.4 | 17.5 |
| Groups of at most 128 KiB | 23.3 | 19.5 | 18.0 |

## Timer slack

The runtime has no setting for the monitor's interval, but the kernel may end any sleep late by the thread's timer slack. The governor sets 2 ms while the relay runs on one processor, which saves 8% to 10%. With more processors it restores 50 µs, because a thread that steals work sleeps for 3 µs and would then stall the others; that variant was not measured. Quiet chat took 10 to 12 ms at the median with either slack.

Setting it for all threads needs a build without cgo, or `CAP_SYS_NICE`.

## What failed

| Relay CPU, s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Reference | 19.4 | 23.2 | 23.7 |
| Up to 96 MiB of headroom while collections are frequent | 19.3 | 23.2 | 23.8 |
| The same, with `MADV_HUGEPAGE` on the heap | 19.8 | 23.0 | 23.7 |

Collection and page faults were each about 5% of the profile, so I expected a gain from both. The first probably trades collections for page faults. The second raised the largest relay's peak from about 120 MiB to as much as 298. Both were removed in `335b02a`.

## Chat in the commit loop

Chat transactions overtake the waiting ones, and their group ends after 2 ms. The gain is not proven: chat p99 at the peak was 151, 124 and 262 ms with the priority and 242, 158 and 242 ms without, against about 20 ms when quiet. The simulated clients shared the eight cores. The priority stays, because it costs no measurable CPU time, and without it a message waits for up to 1,024 transactions on a saturated relay.

Smaller groups did not help chat here (199, 146 and 295 ms) and cost 2% to 6%. In `BenchmarkBacklog` with 3 million deliveries, one run each, chat p99 was 24 ms with the priority, 36 ms without, and 15 ms with small groups, against 6 to 10 ms when quiet. Six further runs failed on a race in that benchmark's set-up, since fixed. The target of twice the quiet value is not met.

## What is left

Shares of the `perf` samples of a full flood on a busy machine, which made 7,565 deliveries per CPU-second and stored 666 bytes for each. They overlap.

| Part | Share |
|---|---|
| TLS handshakes, with relays and clients | 16% |
| Transactions | 12% |
| Allocation, and collection | 10% and 5% |
| Socket reads and writes | 7% |
| The log's writes and `fdatasync` | 6% |
| Page faults | 6% |
| The scheduler, and the monitor thread | 6% and 3.5% |
| Building batches and inserting them into the memtable | 6% |
| The API's handlers | 3% |

The four large relays take 37%, and the others about 0.4 s each. Removing any one row would gain at most a fifth.

A move of a single device makes four requests: sign-up, locator, upload and drain. It opens 2.6 connections, because the locator is written while the upload runs, so that neither waits for the other. One connection fewer would save about 1% by the unit costs, and was not built.
