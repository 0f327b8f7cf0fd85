# The failover of a large relay, and the cost of links

## Problem

In the surge at `dd6e3e5e`, chat through a relay whose leader was killed had a p99 of 4.1 s in the arrival and 13.2 s in the release, against a target of 2 s.
A small relay makes 0.2 to 0.7 s. That p99 covers 90 s, so at most 0.9 s of messages may be late, and nearly everybody must be served 3 s after the kill.

The logs and profiles of that run show that the election is not the cause. It took 0.4 to 0.5 s.

| CPU-seconds of a new leader before it served | Arrival | Release: killed leader | Release: leader cut off |
|---|---|---|---|
| The journal of the mailboxes | | 1.8 | 3.1 |
| Accounts and mailbox headers | 0.2 | 0.7 | 0.4 |
| The queue's log | | 0.4 | 2.1 |
| Held uploads | under 0.1 | 0.3 | 0.1 |

Apart from the headers these ran in turn, and began on the one processor that a follower uses. The run also shed 13,000 handshakes in the arrival and 28,000 in the release.

## Method

`go test ./test/backlog -run '^$' -bench LeaderKill -benchtime 2x` has a three-node relay with 170,000 accounts, up to 4 million slices in its journal and 2,000 idle devices,
23 other relays, and 60 real clients that chat. `late-s` is the time per kill in which messages took over 2 s.

All processes shared four cores of a machine with a load of 70 to 140, where the surge gives each node four of its own. The clients' handshakes compete with the leader here.
So the figures are noisy, and probably too high. The workload grew between the rows below, so only the figures within a row compare. Each is one run of two or three kills.

## Changes

| Change | Commit | Before | After |
|---|---|---|---|
| The journal loads in four parts in parallel, with overlapping cache misses, and a new leader takes all processors at once | `8f33af2d` | Start 1.7 and 2.6 s; late 2.0 s | 0.6 and 0.7 s; late 0.2 s |
| The load adds each mailbox's tail to its header | `8f33af2d` | 0.9 s in the commit loop during the first seconds | 0.2 CPU-seconds of the load. The gain did not show in the latency. |
| No handshake is refused for 5 s after a start, and an alert on a second connection does not end the first | `999eb3b1` | Slowest message 9.8 s; late 1.65 s | 4.1 s; late 1.47 s |
| The indexer waits for 5 s after a start | `8c0e524d` | 1.2 s in the commit loop while devices connect | Not measured by itself |
| The queue reads 16 blobs at a time, while the mailboxes load | `cd86534d` | 0.4 to 2.1 s after the mailboxes, in the surge | Not measured: the benchmark's log loads in 30 ms |
| The holder waits for 3 s after an election, with 3,000 uploads due | `b52d6846` | Slowest 7.6 s; late 2.5 s | 3.8 s; late 1.3 s |
| The same with 1,000 due | | Slowest 3.8 s; late 1.05 s | 4.0 s; late 0.97 s |

Three alternating runs of two kills each. The later commit also has the other changes of its time.

| | `dd6e3e5e` | `b52d6846` |
|---|---|---|
| Slowest message, s | 6.5, 9.1, 6.5 | 3.9, 3.1, 4.1 |
| Late, s | 3.45, 3.45, 2.23 | 1.45, 0.78, 1.53 |

**Here that still misses the bound of 0.9 s in two runs of three.** What remains is 1.4 CPU-seconds of loading and 1.4 of the leader's handshakes, and about as much for the clients' side.
Only a full run can show what those take on cores of their own.

- **The duplicate was refused, and took the original with it.** A device opens a second connection after 0.6 s without a handshake, which is usual during a start. The relay sheds
  second connections first, and any alert ended the whole dial, with a backoff of 2 to 4 s and then 4 to 8.
- **Handshakes yield to background work** by design, so a holder with a backlog keeps the devices out.

**Costs.** Until the journal is next indexed, each of its four parts has a table of up to 48 bytes per mailbox. Held updates are up to 3 s later after an election.
A storm of connections is shed 4 s later after a start.

**Not built.** Followers that keep the journal loaded would need its CPU time and memory three times. An earlier campaign would save about 0.1 s.

**Wrong guesses:** that the 80,000 held uploads or the 300 links were the cause. And that parallel loading alone would do: it moved the cost to the first delivery to each mailbox, and to the indexer.

**Open.** A leader that is cut off, and not killed, had a p99 of 52 s. That is not traced. A node that returns after a minute gets a copy of the whole store, which took 23 and 61 s.

## Links

The release at `dd6e3e5e` spent 750 CPU-seconds in links, batches and the queue. The largest parts are 200 in system calls, 78 in ciphers, 53 in copying sections to a batch and 51 in decoding.
Submitting, signing and verifying all chat took about 130 in the whole run, or 0.8 ms per message. The rest of chat's cost is in commits, queries and IMAP commands, and has no large part. Nothing was changed there.

Writes of 64 KiB were meant to join four TLS records. But the watchdog of a memory reservation splits writes into 16 KiB first, so no large batch was joined, and neither was any on an accepted link.
Since `30861a2f` the socket joins the records of a frame, up to 80 KiB at a time. These are the CPU µs of both ends in `go test ./internal/relay/peer -run '^$' -bench Batch -cpu 2`, in three alternating runs:

| Batch | Before | After | Writes after |
|---|---|---|---|
| 40 KiB on an opened link | 177, 178, 155 | 143, 137, 151 | 1 |
| 40 KiB on an accepted link | 169, 173, 176 | 152, 148, 143 | 1 |
| 300 KiB | 597, 546, 583 | 478, 424, 426 | 4 |

By estimate that is 50 CPU-seconds of the surge. The price is that a large batch must move 80 KiB instead of at least 16 within the watchdog's timeout. A full batch already had to move 128.

Not built, each for an estimated gain of under 0.3% of the surge: a pool for decoded batches, which a small relay's collections would empty between rounds; prefetching the sections of a batch; reading ahead of TLS.

## One batch in flight

At a round trip of 150 ms a stream carries 49,000 updates a second, and 438,000 without delay. It stays so.

- The busiest stream of the surge, from the closing relay to a popular one, needs about 15,000 a second by estimate, and one between two leaders 5,000.
- A mark hides the exceptions of one batch only, because the sender commits those before it sends again. With several in flight the receiver must store a reply for each, a lost
  reply must recover them all, and the fence must cover each. That changes the stored marks and the protocol, on the path where a mistake loses mail, and saves no CPU time.
