# Soaking the fault scenario

## Problem

`scenarios/faults` passed on most seeds, and three rounds of fixing one failed seed at a time
did not bring a soak of 200 to zero. Most failures needed a coincidence within milliseconds, so
the same seed passes when it is run again. The failures were therefore sorted by mechanism, and
each fix had to remove the mechanism.

## Rounds

Each round ran fresh seeds on 25 virtual machines with 8 cores, two runs at a time on each.
The scenario file is the same in all.

| Commit | Seeds | Failed | Reach or drain | Budget | Crash or error |
|---|---|---|---|---|---|
| bdb1fd6 | 200 | 15, and seed 1 in 1 of 25 runs | 6 | 9, and seed 1 | 1 more |
| 9101610 | 200 | 5 | 0 | 3 | 2 |
| 83742f2 | 200 | 3 | 2 | 1 | 0 |
| 32c0f57 | 247 | 2 | 0 | 0 | 2 |
| c0d4ba5 | 200 | 3 | 2 | 1 | 0 |
| 560c356 | 200 | 1 | 1 | 0 | 0 |
| 26d18e4 | 200 | 0 | 0 | 0 | 0 |
| 6fd32ec | 200 | 2 | 1 | 1 | 0 |

Each round ran on a new commit, and none was repeated. The clean round on 26d18e4 was partly luck:
the next commit differs by two small fixes in the relay, and 2 of its seeds failed.

Shorter rounds followed on one 32-core machine, to find failures before the next full one. It was
shared with other work, at load averages of up to 400, and its host took up to 40% of the CPU time.

| Commit | Seeds | At a time | Failed |
|---|---|---|---|
| 508b5d7 | 90 | 3 | 1, budget |
| 39cab72 | 45 | 3 | 0 |
| a98076a | 60, of 200 planned | 6 | 1, budget; the round was stopped for the fix |
| c00c66b | 135 | 5 | 0 |

The full round on 550e961 then ran on that machine while it was otherwise idle, six at a time, and
**all 200 passed**. Its code differs from c00c66b by the lag limit of redundancy and the simulator's proxies.
A failure rate of 1% would give 335 clean seeds in 3% of attempts, so it is probably lower now. One
product change followed the round: the longer, bounded wait for a busy leader, from [the whole event](many-hosts.md#the-run-with-the-default-timers).

The four failures since 26d18e4 were all fixed in the product:

| Seed | What happened | Fix |
|---|---|---|
| 2221523541 | A second set. The three-node outbox relay accepted no write for 6 real seconds around the return of a follower with an old disk, which raised the term and deposed the leader. The injector had ended the fault on outdated reports. The nodes' logs were not kept, so this is inferred from three reruns. | The deposed leader [campaigns at once](replication.md#elections-without-a-timeout). Redundancy needs reports that agree on the term. |
| 3795871283 | One contact got no update. An old disk had erased the contact's new account, their device was down for 15 minutes, and the redirect was refused meanwhile. | A relay defers an update for an unknown account. The checker, which had excused 10 minutes of this, now excuses none for an online user. |
| 168864919 | A second set. When the last fault ended, the outbox relay had three nodes and no leader, and waited 1.7 real seconds for an election timeout. That is longer than the 3 simulated minutes in which the checker expects a cancellation. | A node without a leader campaigns when a peer connects. |
| 1880086167 | A second set. A device had found no announcement on the relay, and waited 5 minutes for slow record copies before its upload. A sibling uploaded an older list meanwhile, which was released. | The device repeats the status request beside that wait. With hanging relays, the model also makes 3% fewer uploads (24,716 against 25,577). |

Two other remedies were considered. For the lost account, the device could have followed each redirect
and repeated a refused one; that misses updates of the announcement itself, and senders who are offline.
For the election, the injector could have ended each fault only once the relay serves; that would have
excused any slow election. **Wrong guess:** that overload explained the last two seeds, since both ran
at a load average above 200. Each history showed a wait that the product did not need.

The round on 32c0f57 was planned with 250 seeds. One machine was stopped because of its failed
run, which interrupted another run and left two unstarted.

On a shared 32-core machine, 14 runs of 76068f8 passed one at a time. Of 12 runs of 0dd695b,
four at a time at a load average of up to 197, 2 failed: one with a second set, and one with a
redirect 79 s late, after the devices had not compared the recipients in the minute before a
release. That minute lasts 0.5 s in scaled time. Overload is the likely cause of both, and
neither was fixed.

Of 20 runs of seed 1 on 26d18e4, four at a time at a load average of 195 to 345, one failed: an
update arrived 4 minutes late, which is 2 real seconds. After the last fault the devices needed 14
minutes to agree on a new announcement, and then held it for 20 more, although its changes were half
an hour old. A burst that is long overdue is now held for at most 12. All 34
kinds of fault took effect in each of the 20 runs.

The budget failures are in [announcement-loop.md](announcement-loop.md).

## Mechanisms

| Symptom | Seeds | Mechanism | Fix |
|---|---|---|---|
| A redirect left only after the calendar jump | 1755913160, 1755913165, 1779222098, 2255940787 | The next check or lookup was a day away. Its interval was the age of the failure, and a wrong clock had dated that days back. | The backoff counts attempts. Requests without an answer do not count. |
| An online device fetched nothing until the audit | 2716906210 | Six devices of one process lost a connection as its clock was set back by a year. None tried again. A wait noticed a step only after it had begun, and its deadline is computed earlier. | The wait starts from the reading before the deadline was computed. |
| A node of a three-node relay panicked | 1142679533, 2635711808 | A heartbeat from before its recovery; see [replication.md](replication.md). | Streams restart after the recovery. |
| The old-disk fault failed on a missing directory | 3263441700 | The node was catching up, and was probably killed between the two renames that install a snapshot. | The copy omits a missing directory, and the node recovers as after any such crash. |
| Two devices made concurrent changes, and the checker demanded the merged list | 2620781756 | An old disk had erased their only shared copy of the account record. The checker counted a later read as a meeting. | It ignores an undone write. The [drain order](drain.md) also tells the sibling now. |
| An update was lost on a relay with an old disk, without an excuse | 2923080807 | A kill hid the reply to the upload, so the checker dated the release 25 minutes late. | The first arrival at another contact bounds it. |
| A profile's database was corrupt, and the run could not finish | 3992371579 | The simulator exported a link file from a profile while a power loss reverted the writes of the process that owns it. No real power loss spares one process of a machine. | The two faults take turns. |
| The old-disk fault missed a file while it copied a profile | 2120499328 | Another restarted process had opened that profile to find the user's mailboxes, and SQLite removed its files on closing. | A restarted process opens only its own profiles. |
| Three contacts got no update | 2064926800 | A device whose clock was a year ahead removed an address during a partition. No relay told the time, so the change was dated a year ahead, and contacts last seen over two years ago seemed ineligible. | Without a relay's time, a change may be at most a day after the last. Dating it back instead would shorten its hold and include ineligible contacts. |
| A queued message vanished from its sender's profile | 2109678800 | A kill fell between the write of the commit and its fsync. The restarted process showed the message as queued, wrote nothing more, and lost power. | Opening a profile syncs its log. |
| A saved change was announced 100 s late | 3869175082 | The simulator kept a restarted process's devices closed for 22 minutes, until after the last fault. It first read their mailboxes, for up to 10 real seconds, in case a kill had hidden an update from the history. | Updates have since been recorded before their commit, so that read is gone and devices run at once. |

The row on the queued message and the two on the simulator's use of profiles are inferred from the times of the faults. So is the second: the logs show the lost connections and no further attempt, and a
test reproduces the missed step, but nothing recorded where those goroutines waited.

The first fix for the first row restarted the backoff when a check was over an hour late. That
covered one direction of one timer. A clock that was ahead could still end the schedule for good,
because the failure seemed older than 30 days and no timer was left to notice the correction.
Counting removes both, and a property test applies random steps. The retries of
announcements, drains and record writes had the same mechanism, with no failed seed yet. Their
number now bounds their interval too.

## A fuzzer that failed once

`FuzzMalformedMailBlocksNoOther` had failed once without leaving an input. The first guess, a
rare key or signature encoding, was wrong: 390,000 round trips and 18,000 runs of the fuzzer's
body passed. Of 60 runs with `-fuzztime 8s`, 2 failed with `context deadline exceeded` as the
time ended, and again without an input. Go's engine suppresses that error by comparing it with
the error of a derived context, which may not be cancelled yet. `-fuzztime` with a count sets no
deadline.

## Faults that take no effect

Within their 2 or 3 minutes, `client_full_disk` took effect in 177 of 200 runs and
`client_slow_disk` in 178 (commit 83742f2). Every other kind did in at least 194.
`go test -tags faults ./test/faults` requires every kind on seed 1, and has failed that way
once on an overloaded machine. The scenario was left as it is. The two faults now wait for the
process's first write and last their full duration from there, as a power loss already waited for a
sync. The checker gets the later start, so they excuse no more time than before. Both
took effect in all 200 runs of 26d18e4.

## 2027-01-09: a stricter checker, and a final phase on real processes

1dd4040 exempts repeats only under the lease's limits, and lets every device run at the end. Neither soak is clean under it.

| Soak | Failed |
|---|---|
| Virtual time, just after 1dd4040 | 18 of 1,500 |
| Virtual time at eebe105 | 40 of 2,285; 20 were failed processes, and 1aec57f fixed a busy loop that exhausted their memory |
| Virtual time, at about bd3514d | 7 of 2,500 |
| `scenarios/faults` at eebe105, one run per 8-core machine | 4 of 16 |
| The same, two at a time on 8 cores of a busy machine | 10 of 14 |

| Open seed | Finding |
|---|---|
| `scenarios/faults` 950368961 | Lost chat. A device seems to have crashed between publishing a move and saving it. Untested idea: store the change before it is published, and finish it at the next start. |
| 31340856 | Lost chat: a relay closes with it unread, and its sender returns after 45 days |
| 1799454996655, 1799454996925 | Never delivered; not analysed |
| 31330607, 31330753 | Repeats; in the first, a sibling has missed a contact's move |
| 31341129 | Late; perhaps an error of the checker |

## 2027-01-10: fresh seeds in virtual time

Each batch ran once.

| Commit | Seeds | Failed | Outcome |
|---|---|---|---|
| cc416306 | 2,000 from 20000000 | 1 | A repeat; fixed |
| 2ea45d26, with the checker of 59dc1772 | 6,000 from 20010000 | 6 | Three repeats and a missed automatic move are fixed. One second set is a limit, and [one repeat](bugs/open-restore-undoes-a-drain.md) is open. |
| 20eb561a | 5,000 from 20020000 | 3 | A second set is fixed, one was the checker's error, and [one late update](bugs/open-standby-without-a-lease-is-late.md) is open. |
| 01e97f47 | From 20030000; stopped before the planned 2,000 | 2 | [A message that siblings lacked](bugs/closing-mailbox-blocks-comparison.md) is fixed, and [one late update](bugs/open-standby-without-a-lease-is-superseded.md) is open. Their shrunk schedules follow. |

All four failures that remain are in schedules with `no_record_relays`, which are a sixth of the seeds. A shrunk schedule that passes on a later commit proves little:
one did so, and still failed with 20 of 60 other values of `seed=`.

```
# devices_agree: carol.0 lacks the message that carol.3 sent at 36m11s
settings no_record_relays round_trip=10ms seed=20030796
relay r0
relay r1
relay r2
relay r3
relay r4
relay r5
user bob r1 devices=1 offline
user carol r0 devices=4 offline
contacts carol bob
settings auto_move final_phase=2h partners
settings second_address
15m30.88s    move carol.3 r3 now
19m30.88s    move carol.3 r0
34m41.24s    online carol.3 for=1m33s
36m11.31s    send carol.3 bob
50m0s        notice r0 in=2h suggest=r3
2h50m0s      close r0 no_dns
4h0m0s       jump 45d
```

```
# reach: frank to alice: version 1798764286, saved at 39m44s and due at 1h9m44s, reached a mailbox: 1h10m40s
settings no_record_relays round_trip=10ms seed=20030362
relay r0
relay r1
relay r2
relay r3
relay r4
relay r5
user alice r2 devices=1 offline
user frank r2 devices=1 offline
contacts frank alice
27m43.15s    add frank.0 r3
39m44.15s    remove frank.0 r3
39m44.15s    add frank.0 r3
41m20.76s    no_outbound r3 for=29m4s
```
