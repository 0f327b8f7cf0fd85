# The independent check

## Problem

The simulator's checker was written with the product, and changed after failed seeds. It can share
the product's blind spots. `test/blackbox` is a second check that shares no code with the simulator.
Its authors wrote none of the product, apart from fixes for what it found. It was repeated after the federation
protocol, the drain, the payload storage and the record sync had been rewritten for speed.

## Method

One seed runs 9 relays as 13 real processes, two relays with three nodes each, and 19 users on about 38
devices. 210 further contacts are plain OpenPGP keys with a mailbox. Every connection passes a proxy.
The harness uses the command line, SMTP, IMAP and HTTPS, records requests and answers, and judges
that history. A real second is a minute of protocol time.

For 18 s, users move and chat while relays take mail, announcements, record writes and backlogs of
4,096 updates. Meanwhile four relays get one fault after another, one dies for good, one loses its
only disk, and devices crash. Later phases move a user whose relay is down, write to an old address
on day 29 of its drain, replay and forge lists, and verify each store. Two phases were added after 6fd32ec:

- A relay with 2,600 further mailboxes, most of them draining, restarts twice between three rounds of
  updates. That is enough cache misses for it to preload its mailbox and drain states.
- A relay loses 32 accounts with its disk. Their updates have to wait, survive a crash of all relays
  and 29 days, and arrive once after the owners' next login.

```sh
go test ./test/blackbox -v -timeout 1h -seed 30000 -seeds 10 -keep DIR
```

## The record check on 77c63272

Someone who wrote none of the product recorded what clients sent and received on real processes, and judged that record. The scripts are in Python,
share no code with the product, and are not in this repository. The clock ran 30 times as fast, on a shared 32-core machine.

- **Chat:** 5 users on 9 to 13 devices send, edit and move, some through `vostok rpc` beside its `run`. Nodes and devices are killed, paused and cut off.
  One run has three-node relays, with two handovers for lack of CPU time. Another restores a relay from its backup.
- **Moves:** 36 users with up to 668 contacts make 72 bursts, so uploads go both over IMAP and over HTTPS. Eight contacts have moved, or keep moving.
  A proxy breaks a link during a request, and delivers that request after the lease has ended.

Three runs of the first kind and two of the second, at a load average of 16 to 330, had **174,439 checks and no violation**.

| Promise | Checks |
|---|---|
| Reach within 30 minutes; for a contact who keeps moving, by the end | 11,598 |
| No regression, also under replays | 3,164 |
| Each device has each chat message; none has one twice; their order | 7,470; 14,397; 10,866 |
| One set per burst; no version twice in a mailbox; the hold | 10,931; 10,931; 10,874 |
| Privacy of updates and chat | 33,744 |
| A user's devices agree | 6,652 |
| Confirmed mail, flags and UIDs survive, and no read is stale | 34,024 |
| Records are linearizable | 5,600 |
| `status` | 876 |
| Groups, edits, files, events, logs, failover and crashes | 13,312 |

**The check can fail.** It reported each of 19 doctored records. With broken links, it found 4 repeated updates on cc416306, and none on 709d0291 with the same seed.

**Earlier runs**, on 709d0291, 1e9d8a71 and 01e97f47, lost nothing. In 17 of them, 6 of 535,098 checks failed, and an 18th met a stalled machine:

| Finding | Cause |
|---|---|
| `status` took 6.6 to 13.5 s, 6 times | Five were at a load average of up to 700. But with a linked device and a hung relay it takes 9 to 10 s without other faults, as on cc416306: `adoptSiblingMove` follows the 5 s of queries. **Not fixed.** |
| The 18th run had 584 repeats and 361 late updates; 3 of those never came, but a newer version did | At a load average of up to 700, commands took up to 27 protocol minutes, which exceeds the holders' timeouts. Only changes from that period were affected. Each repeat came from two holders. |

**`scenarios/faults`** passed 19 of the seeds 940001 to 940020 on 709d0291, each run once, at a median load average of 102. In 940011, four contacts got two versions
of one burst. One of the mover's record relays was dead. Another, which was also the contacts' relay, was down for 7 minutes 20 s, and a holder forced its release.
The limits of the budget allow that. By reading, the checker did not exempt it because the outage consisted of five faults, up to 5 ms apart, which it does not join.
The checker is unchanged. It is not known when the newer version reached the first holder; 24 similar schedules in virtual time had no second set.

Not covered: loss of unsynced writes and full disks, except in `scenarios/faults`; stock relays and Delta Chat; automatic and hidden moves; the number of chunks; 30 days of a drain.

## After the segment store, the marks and the lease

The store, the queue, the release protocol, the client's ledger and the mail servers were replaced
after 7266670. Someone who wrote none of that compared the check with today's documents, and repeated it.

| Change to the check | Reason |
|---|---|
| No chat or update is excused because a relay or its disk was lost | The sender's devices now send it again. |
| A second set needs an outage of over 3 minutes or a loss on a relay of the user, or two failed record relays | Any fault on those relays used to excuse it. |
| `status` may say `served` only once the contacts on fault-free relays have the list | New promise |
| A user's first holder dies in the hold, with all devices off | New promise |
| The calendar jumps while the relays run, and a drain must be seen to end | Relays now count only their running time, so restarting them 31 days later had stopped ending any drain. |
| `TestThreeNodesLoseNothing` | Damaged files on leaders and followers that are stopped, killed or running; slow, failing and full leaders; `node replace`, `continue`, `shrink` and `grow`; all under load |
| `TestOneNodeLosesNothingSilently` | Damaged files, followed by `accept-damage` or `restore` |

### Result on 3cf7e53

| Test | Fresh seeds | Result |
|---|---|---|
| `TestGuaranteesHoldUnderFaults` | 60000 to 60002, 60010 to 60012, 60020 to 60022 | 8 passed. **60012 failed: finding 8.** |
| `TestThreeNodesLoseNothing -tmpfs -damage-count 10` | 60100 to 60104 | Passed: 135 faults, 100 of them damaged files |
| `TestOneNodeLosesNothingSilently -damage-count 10` | 60100 to 60104 | Passed: 50 damaged files |

These runs judged 465,577 released updates, 40,037 accepted mails, 4,198 chat messages on devices and 28,197
record operations. The budget was judged strictly for only 27 bursts; 118 others had one set although an
exception applied. Not judged were 3 second sets of bursts that took over 10 minutes to queue, 118 repeats
of finding 7, and 7,216 updates that went around a loop of drains once. Nine seeds are few: findings 6 to 8 each
showed in one or two of about 25. The default run passed once on two cores, in about 3 minutes.

### Findings

| | Seeds | What happened | State |
|---|---|---|---|
| 5 | Three nodes: 13, 28 | Node 1 lost the end of its log soon after growing, and with it the entries that made the others voters. It took itself for a one-node relay that had lost writes, and closed sign-ups whenever it led. | Fixed in 4baa0d7; both seeds pass |
| 6 | 11, 22 | With three known relays, `--no-forward` inside a burst removed record relays, and with them the lease. All contacts got two sets, with no fault of a relay. | Seed 11 passes since b6a8f02. Seed 22, with one record relay left, passes since 9c6fc8c. |
| 7 | 12, twice | A device returned on day 31, just after the relays had restarted. The contacts on some of them got the same version again. The likely cause is that those relays counted as dead after the upload had expired. | Passes since 9c6fc8c; [release-lease.md](release-lease.md) has the cause, which was another. |
| 8 | 60012 | `address add` crashed after its first upload, and `status` no longer said `saved`. The device went off, the holder died, and nobody got the update although the second address worked. The standby apparently had no upload. | **Not fixed, and not exempt** |
| 9 | 1, once in the continuous integration on 1abcd6f | No contact got the list of one user. | ac91469 fixes a cause found by reading. No repeat showed the failure. |

Findings 6 and 7 became rows of the budget's limits in `docs/guarantees.md` after they were found, and the check
counted them as exceptions until 9c6fc8c fixed both. Seeds 12 and 14 of the one-node test failed
because the harness did not expect a relay that runs, names its damage and does not serve.

A review of the simulator's checker found six histories that it wrongly excused, such as a missing update
when the contact's relay is later restored from a backup that would contain it. They are violations since a77cbf8.

An upgrade from 7266670 passed by hand on 11b03d5: one-node and three-node relays, node by node under chat, with
profiles, a link file, backups, queued mail, held announcements and a drain, beside a relay and clients that
stayed on the old release.

Still not covered: the 30 minutes and the 10 s of a handover, which are not asserted; loss of unsynced writes;
wrong clocks; floods. The load on the relays' own protocols uses `/announcements/`, so only the users'
moves exercise uploads and leases.

The rest of this entry describes the check up to 7266670.

## Promises and result

On the final code (0305bdd), all 30 fresh seeds 52000 to 52029 passed, ten at a time.

On 01f7fa3, before the limit on connections that wait for a leader, all 60 fresh seeds 51000 to 51059 passed, ten at a time at a load
average of up to 220. So did the 60 seeds 50100 to 50159 on 2af4195, before the
[longer wait for a busy leader](#review-of-the-wait-for-a-busy-leader), and the 80 seeds 50000 to 50079 on
ccdeccb, which also differs in when a relay calls itself redundant. None of these runs found a defect.

| Cases, all without a violation | 01f7fa3 | 2af4195 | ccdeccb |
|---|---|---|---|
| A released update is stored once | 3,065,782 | 3,094,370 | 4,113,765 |
| Of those, updates that waited for a lost account | 1,920 | 1,920 | 2,560 |
| Accepted mail is stored once | 99,386 | 128,888 | 157,394 |
| A contact's mailbox has the final list | 194,064 | 194,272 | 256,672 |
| A contact's device has applied it | 37,314 | 37,512 | 49,716 |
| No regression | 172,150 | 193,618 | 240,578 |
| Each device has each chat message once | 27,791 | 28,845 | 38,014 |
| One set per burst | 210 | 200 | 272 |
| Privacy | 196,694 | 197,672 | 262,590 |
| A mailbox read is not stale, and its UIDs are stable | 47,000 | 51,215 | 66,664 |
| Record operations are linearizable | 90,180 | 107,435 | 133,635 |
| Faults of a leader under load, with early elections | 424 | 422 | 542 |
| Restarts before a preload | 120 | 120 | 160 |

Not judged in these 200 seeds were 624 chat messages lost with a one-node relay's disk, 86 second sets,
and 70,755 updates that went around a loop of drains once.

On commit 6fd32ec, all 70 fresh seeds 40000 to 40069 passed, ten at a time at a load
average of up to 269. They stored 2,504,421 released updates and 117,650 accepted mails once each.
All updates were applied 9.5 protocol minutes (median) and at most 14.1 after the faults had ended.
Not judged were 259 chat messages lost with a one-node relay's disk, 24 second sets, and 22,077
updates that went around a loop of drains once. Defect 3 and finding 4 each showed in one of 133
earlier seeds, so 70 passes alone do not prove their fixes.

On commit 26d18e4, 99 of the 100 fresh seeds 30000 to 30099 passed. The other showed defect 3. With
its fix (66e3d74), 32 of 33 further seeds passed, and one showed finding 4, since fixed. Both
failures are repeated updates, which clients ignore; the second also has updates with the anonymous
key packets of other recipients. No run lost mail outside the documented limits, repeated chat,
served a stale read or moved a list backwards.

The counts below are those of the 100 seeds, ten at a time on a shared 32-core machine with a load average
of up to 180. They had 2,438 faults of relays and links that lose no confirmed data (563 on leaders),
200 losses of a one-node relay or its disk, 6,605 faults of devices, and 29,118 old or forged lists.

| Promise | Check | Cases | Violations |
|---|---|---|---|
| Reach | Each eligible contact's mailbox has the final list | 322,400 | 0 |
| | The same with all of the mover's devices off | 83,200 | 0 |
| | Each contact's device has applied it | 62,118 | 0 |
| | A blocked or stale contact gets nothing | 3,800 | 0 |
| | A user's devices end with the same list | 3,755 | 0 |
| No regression | A stored list never moves backwards, and is never a forged one | 312,184 | 0 |
| Drain | Each device has each chat message once | 41,622 | 0 |
| | The drain starts with all devices off, after the old relay was down | 99 | 0 |
| Budget | One set per burst | 295 | 0 |
| | A set reaches a contact once | 299,254 | 0 |
| | At most ceil(N/200) chunks | 3,755 | 0 |
| Privacy | A valid update with one anonymous key packet, which names no other recipient | 331,078 | 0 |
| Nothing accepted is lost or repeated | Mail is stored once, also along chains and loops of drains | 96,491 | 0 |
| | A released update is stored once | 3,481,940 | **1** |
| | Nothing else is stored, such as a cancelled update | 3,622,078 | 0 |
| | Each final store passes `relay restore --verify-only` | 792 | 0 |
| No stale reads | A read has all mail accepted before it, and UIDs never change | 63,451 | 0 |
| Records | Reads and swaps are linearizable | 99,996 | 0 |
| | No process exits with an error | 100 runs | 0 |

In the passing runs all updates were applied 9.1 protocol minutes (median) and at most 26.8 after the
faults had ended. These documented exceptions were counted and not judged:

| Exception | Cases |
|---|---|
| Chat lost with a one-node relay or its disk | 285 |
| Second sets, among 1,255 bursts that had a relay fault or were not queued within 10 minutes | 56 |
| An update went around a loop of drains once | 21,823 |

## Failures

These are all runs of the unmodified product since the rewrite, with every failure. The harness
grew between the rows.

| Commit | Seeds | Runs | Failed |
|---|---|---|---|
| a0fb0fd | 20000 to 20007 | 8 | 20000: defect 1 |
| a0fb0fd | 20100, only `interrupt links` | 1 | 20100: defect 1 |
| c2718fd with both fixes | 20100, only `interrupt links` | 1 | None |
| caa40a3 | 21000 to 21023, and 6 from 22000 | 30 | None |
| 85f389c | 23000 to 23017, 24000 to 24023 | 42 | None |
| 85f389c | 14 from 25000, two for each of seven single faults; 25100 on two cores | 15 | None |
| 589b063 | 26000 to 26015 | 16 | None |
| 26d18e4 | 30000 to 30099 | 100 | 30098: defect 3 |
| 66e3d74 | 31000 to 31023; 31100 to 31108, only `replace unnoticed` | 33 | 31015: finding 4 |
| 6fd32ec | 40000 to 40069 | 70 | None |
| ccdeccb | 49991 to 49994, to try the new phases; 50000 to 50079 | 84 | None |
| 2af4195 | 50100 to 50159 | 60 | None |
| 01f7fa3 | 51000 to 51059 | 60 | None |
| 0305bdd | 52000 to 52029 | 30 | None |

**Defect 1: a record write took effect and was reported as a conflict.** A relay repeats a request
whose link breaks. If the first attempt had been stored, and another writer had replaced it in
between, the repeat answered `conflict`, which promises that nothing changed. All 12 such writes in
the two histories had gone through another relay. The answer is now `unavailable` if the request was
repeated and the stored record is newer (dd834de). Not repeating record requests would have failed
the first one after every restart of a peer. Vostok's client merges after a conflict, so it lost nothing.

**Defect 2: a retried backlog could be stored twice.** This one was found by reading, and no seed
showed it. The receiver keeps a large window of fingerprints only while the sender reports a backlog.
The last batch of a backlog reported none, and can overtake the batches in flight. After a retry that
began in small batches, it pushed out the fingerprints that those needed. Sent in that order, 64
updates became 96. A pipelined batch now always reports a backlog (8bcd8a1). Clients ignore a
repeated update, so this cost only space and work.

**Defect 3: a replaced leader repeated an update.** It was paused with a commit in flight. Its
successor delivered the update, and 4 s later the old leader sent it again, as its links to the
other nodes returned. A receiver refuses such a batch by its read time, but an entry that went from
the commit to the buffer got that time after the commit, so it looked new. It is now dated inside its
transaction (66e3d74). The mechanism is inferred from the logs and the times of the mailbox reads. A
unit test fails without the fix; the interleaving is too rare for the later seeds to confirm it.

**Finding 4: the fallback to SMTP can repeat an update.** Two one-node relays had faults for
15 s in a row, so updates between them had waited the 10 protocol minutes after which they may go by
SMTP. 643 stored messages then had the key packets of several recipients, a stated limit of privacy.
At least two updates had arrived over a link before, and arrived again, because the two forms share no
identity. Both relays still had their HTTPS port, so two failed requests are weak evidence for the
fallback. Sliced updates no longer go by SMTP to a relay that greets as Vostok and does not answer on
port 443 (6fd32ec). The price is that they wait while only that port is blocked. The check is
unchanged. [checker-review.md](checker-review.md) names the fallbacks that remain.

## Review of the wait for a busy leader

Since a1a0bfc, a connection waits up to 30 s instead of 5 s for a three-node leader that paces its
HTTPS port. Since 0305bdd, at most 4,096 connections wait per port.
The seeds cover its changes of leader, but have too few uploads for pacing. So the code
was read, and the figures below come from `listener.Queue` alone, in virtual time.

| Case | Result |
|---|---|
| The leader changes | Safe. Its listeners close with its term, and a waiting connection gets 5 s more, so 35 s at most. Nothing has been read from it. When the node led again 4 s later, it accepted all 100 waiting connections, once each. |
| Shutdown | Waits at most 5 s for queued connections, as before. |
| Leaks | None. Every connection is accepted or closed; none of 20,000 remained 5 s after the listener had closed. |
| Descriptors | Bounded since 0305bdd. Each waiting connection holds a descriptor and a goroutine. At 500 connections per second to a blocked listener the queue held at most 4,096, against 15,001 with only the timeout. Its counter returned to 0 after a timeout, after the listener had closed, and after a new listener had accepted all 4,096. |
| The queue is full | Further connections are closed at once, so a busy leader can seem dead to their clients. The queue comes before `limits.connections` and `limits.connections_per_client`, and keeps a connection after its client has left, so one client can fill it while the port is paced. A full queue was not tested on a relay. |
| A new leader is busy at once | A connection that arrived before its listener opened is still closed after 5 s. |
| The client's timeout | Most requests without chunks end after 15 s, so they do not use the whole wait. |

## Can the checks fail?

`TestEveryCheckCanFail` gives each check a history that breaks it. That does not show that the
workload reaches a defect, so defects were also put into the product, one at a time.

| Defect | First attempt | Reported by |
|---|---|---|
| The drain skips every other stored message | Caught | Mail and updates are stored once |
| A mailbox deletes what any one device has | Caught | Once per device; reach |
| Drain orders are ignored | Caught | The drain starts with all devices off |
| The hold is 1 s | Caught | One set |
| A restarted node votes without regard to what it forgot | Caught | An accepted announcement did not exist |
| A shared payload gets one reference too few | Caught | Reach |
| One in 16 deduplication records is not saved | Caught. It had passed when limited to mail with three local recipients. | Mail is stored once |
| The receiver remembers one batch, not eight | **Passed**: queues were too short to be pipelined. Backlogs now wait behind a cut link. | Updates are stored once |
| A leader reads without a majority's confirmation | **Passed** twice: it stepped down before its successor wrote. The fault `replace unnoticed` was added. | A mailbox read is not stale, in 1 of 817 reads |
| A preloaded mailbox state ignores the messages after its state row | Caught | Updates are stored once: 1,100 violations |
| A preloaded drain state is empty | Caught | Updates are stored once: 200 violations |
| A slice for a lost account is refused | Caught | The sender has no deferred deliveries |
| A shared payload gets one reference too many | **Passed** | Nothing. It wastes space, and a store's verification does not recount references. |

## Not covered

| What | Why, and where else it is tested |
|---|---|
| Loss of unsynced writes, full and slow disks, wrong clocks | The harness kills processes on a healthy machine. `scenarios/faults` has these faults. |
| The budget under relay faults | A fault on any relay of the user excuses a second set. Only users of the fault-free relays are judged strictly. |
| The 30 minutes | Not asserted, because scaled time would make a busy machine fail. The time above is measured, from the end of the faults. |
| Chunks that are independent of activity; 5,000 contacts; the limit of 200 per chunk on the wire | The chunk count is the one that `status` reports. The simulator inspects uploads. |
| Streamed snapshots after a long absence, the bounded log, replacing a node, the 3 s failover | Runs are too short for a trimmed log. See `test/cluster` and `internal/relay/replica`. |
| A preload of several pages, or with evictions | That needs over 16,384 mailboxes. See the tests of `internal/relay/store` and `internal/relay/mailbox`; none has several pages of drains. |
| Upload pacing | The uploads are too few to reach its limits. Its code was only read. |
| Stock relays and Delta Chat | See `test/interop`. |
| Removing a device, and its unlinking after 180 days | Tests of `client` and `internal/relay/mailbox`. |
| Separate machines and real networks | Everything runs on one machine over loopback. |
