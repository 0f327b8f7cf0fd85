# The costs below every phase: wake-ups, commits and Raft

## Problem

The profiles of `8252bf8` charged 12 to 15% of the relays' CPU time to Raft, 17% to sockets, 7 to 10% each to the scheduler and
to fsync, and 7% to the store. One commit goroutine limited a relay's chat.

## What one step costs

Counted with `strace` and `perf` at `e8142287`, on ext4 without a journal. `pprof` does not show the runtime's monitor thread.

| Step | System calls | Context switches | CPU |
|---|---|---|---|
| A small commit on one node | `statfs`, `write`, `fdatasync`, `pwrite`, `fdatasync` | Up to 7 waits for the device: data, block bitmap, inode and flush, then data, inode and flush of `HEAD`. 2 or more of the monitor thread. | The two syncs alone: 270 µs with warm caches |
| A link frame | One `write`; `epoll_pwait` twice and `read` twice | 1 | |
| A timer in an idle process | `epoll_pwait` twice, `futex`, `nanosleep` | 3, two of them the monitor thread's | |
| An idle second, one node | | 5 | 0.2 ms |
| An idle second, three nodes | | 169 | 12.2 ms |

The relay's store runs no SQL. An idle link has one timer, of 10 minutes. A small relay with 1.4 commits a second
woke 3.9 times a second for input, and 1.5 times for timers.

With chat alone, a small relay spends 20% of its time in the log and the rows, 10% in the monitor thread, 8% in falling asleep and waking,
and 3% in growing stacks. The rest is the protocols, whose code runs from cold caches.

## Changes

Medians and ranges of three alternating runs on 32 otherwise unused cores, from `5e4b3d67` to `b054af79`. The host delayed the later
commit's cores by 48 to 269 s per run, and the earlier one's by 11 to 111 s.

### Raft ticks in strides (`9f36bae7`)

While all three nodes agree on their leader, each wakes for three ticks at a time, and the leader sends one heartbeat.
On one processor the leader also synced its log *before* the sending goroutine ran, which took another wake-up and often a second thread.
It now yields first. The two were not measured apart.

| All three nodes | Before | After |
|---|---|---|
| CPU µs per idle second | 12,188 (11,233 to 12,938) | 4,962 (4,677 to 5,655) |
| Context switches per idle second | 169 | 71 |
| CPU µs per isolated chat message, with its acknowledgement | 3,772 (3,429 to 4,627) | 3,058 (2,785 to 3,354) |

The price: the third copy of a write follows within 300 ms instead of 100, and an idle leader may pause for about 600 ms
instead of 900 before its followers campaign. A follower counts only the ticks since the leader's last message. Counting whole strides would have left 400 ms.

### The commit goroutine (`7bbf1851`, `b054af79`)

It took 25% of a relay's CPU time under chat, so no relay could use more than four cores. Two fifths of that were seeks in Pebble's memtable:
the delivery record of a new message, and two scans for the one run that an acknowledgement deletes.

| Messages per second in `BenchmarkChatThroughput` | Before | Without those seeks | Also with overlapping groups |
|---|---|---|---|
| One node, 512 pairs | 9,809 (9,724 to 10,267) | 11,781 (10,483 to 14,868) | 10,504 (10,201 to 14,542) |
| One node, 2,048 pairs | 9,400 (7,785 to 9,480) | 11,764 (10,679 to 12,649) | 13,552 (12,438 to 16,154) |
| Three nodes, 512 pairs | 7,625 (6,191 to 7,825) | 9,259 (9,230 to 11,970) | 9,738 (8,175 to 12,582) |
| Three nodes, 2,048 pairs | 7,803 (6,818 to 8,186) | 9,974 (8,332 to 10,039) | 12,756 (10,323 to 14,460) |
| p99 in that row, ms | 475 | 368 | 233 |

Overlap had been [removed once](runtime.md#wrong-guesses), because no benchmark of that time saturated the goroutine. It gains nothing at 512 pairs
on one node, and costs up to 11% more CPU time per message on 32 processors. The commit loop still commits by itself, and a second goroutine
runs transactions meanwhile. The other way round, a relay on one processor would run the next group before it began the commit.

The serial part is now 14% of the CPU time: transactions 11%, and callbacks 2%. That allows about seven cores.

### Smaller ones

| Change | Gain |
|---|---|
| A busy tunnel yields before it writes (`2c270221`) | 473 to 464 and 517 to 494 CPU µs per message on three nodes, in two pairs of simultaneous runs |
| Leaders reuse the buffer of change sets (`1d9b2333`) | It was 2.4 of the 35 GB that a leader allocated in the surge's arrival. The time was not measured. |

## Tried and left out

CPU µs per write and `fdatasync`, 600 interleaved calls each:

| | 2 kB | 30 kB | 300 kB |
|---|---|---|---|
| Append | 156 | 203 | 404 |
| Append, evicting each MiB | 149 | 225 | 429 |
| Into zeros that were written ahead | 124 | 153 | |
| `O_DIRECT` | 134 | 174 | 264 |
| Both | 101 | 117 | |
| `HEAD`, and with `O_DIRECT` | 112, 103 | | |

| Option | Why not |
|---|---|
| Zeros ahead | A fifth of the first sync is about 1.5% of a relay's time. A file's size would no longer be the end of its log. |
| `O_DIRECT` | Mail is read back within milliseconds. For followers alone it needs padded files too. |
| Followers that apply in large batches | Applying is 1.5% of all CPU time in `surge-one-machine`, with the leaders'. |
| Fewer read rounds | IMAP commands that arrive together share one already, and tunneled requests have none. |

## What stands in the way

`surge-one-machine` at `4a3acd73`, under `perf` on a loaded machine, took 159 CPU-seconds for 29,000 commits and 1.2 million context switches.

| Part | Share |
|---|---|
| Log writes and fsyncs, of one node and of three | 12% |
| Transactions, and applying rows | 8% |
| Raft's loop and messages, without the log | 10% |
| Falling asleep and waking | 11% |
| The monitor thread | 7% |

Every one of these is paid per event, and a relay there has a few events a second. They fall only with fewer requests and commits.
The monitor thread wakes for each blocking system call and each timer of an idle process. Go has no setting for that, and raw
system calls for the log [froze a relay](bugs/slow-fsync-freezes-relay.md).

One run of `bench/peer` at `add85f5e` made 7,142 deliveries per relay CPU-second, which is 20.6 times Postfix and Dovecot against a target of 60.
Other work kept the machine at a load average of about 300, and the flood's chat p99 was 84 s, so that is not comparable with the 31 times of an idle machine.
It stored 753 bytes per delivery, against 696 in a run at about `5fec16d4`. I did not trace that increase. Its 34,000 links each cost a handshake and a probe, for 60 deliveries on average.
