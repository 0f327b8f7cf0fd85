# Review of the changes to the checkers

## Problem

When a fault test fails, the system has to be fixed. A wrong check may only be replaced by one as
strict. Since the tag `baseline`, most changes to the checkers followed a failing seed and made
them accept more. This review asks of each whether the old check was wrong by the design, and
whether the new one can hide a violation. Its author wrote none of the reviewed changes.

## Method

Each change was read against the promises. Then 37 kept histories of `scenarios/faults` were judged
again, unchanged and with injected defects. Nearly all are from failed seeds of earlier builds, so
they are no random sample.

| Injected defect | Reported |
|---|---|
| Every fetched update is removed | 24,521 of 30,415 pairs of mover and contact (81%) |
| Every update arrives 19 minutes later, in addition to the hold of 12 | 3,759 of 30,415 pairs (12%) |
| A mover uploads the last list again, 1 s after its release | 479 of 605 movers (79%) before this review, 504 (83%) after it |

A defect that affects many users therefore fails a run. One that affects a single user can pass,
and a late delivery usually does.

## Verdicts

The most serious come first.

| Commit | Change | Old check wrong? | Can the new one hide a violation? |
|---|---|---|---|
| 20104bf | Excuse `merged_after_run` | Yes: it demanded a list from mailboxes that were read before the list existed | **Yes.** Any fault anywhere counted, and movers who stay 2 minutes never have the 3 quiet ones. Narrowed to the user's relays and devices. It still accepts seed 1617486575, whose failure was attributed to a real defect, a skipped write of the account record. |
| Before `baseline` | Any fault restarts the deadline for all users | Unchanged; the design counts from reachable relays | **Yes**, 88% of the late deliveries above. Stated as a limit. |
| 85b5553 | Excuses for lost data | Yes: a one-node relay can lose the only copy | **Yes**, 19% of the missing deliveries above. The excuses follow the user and not the path of the mail. Stated as a limit. |
| 3d34c72 | A device is down from a kill until its next restart | Yes: a second kill can precede the first run | **It did.** After a kill of an offline device, all time until the restart after any later kill counted as down. Fixed. |
| 85b5553 | Causes of second sets | Yes: the design names three cases | **It did.** One failed request excused any later second set, even after a successful retry. Fixed. An old disk or an armed crash point still counts as an outage while the process runs. |
| 36dff88 | A repeated save of an unchanged list owes no update | Yes: new record relays are not announced | Not for reach. But the same save still counted as a burst (a441d35), which allowed a further set. Fixed. |
| a6043f2 | A contact who moved is counted by lists | Yes: a redirection repeats a list, possibly with a greater version | **It did**: any number of repeats passed. Now at most one for each redirection. Redirections themselves have no limit. |
| e6015c6 | Faults of the saving device count | Yes: this is a change that reaches no relay before the release | The faults of all devices were pooled, so a sibling's crash excused a healthy device. Fixed for `change_missed_release`. |
| 05dda34 | Faults of the second outbox relay count | Only if the device has no other relay for the account record | **Yes.** It does not test that. Two of the 37 histories depend on it, and they were not analyzed. Stated as a limit. |
| 23d0ebf, 8c26613 | Excuse `recipient_offline_after_relay_loss`; lists learned in the audit do not cancel it | Yes: nobody can find a user whose locator was not written | **Yes.** Any transient fault counts, so a missing lookup or locator write can pass. It applied 11 times in the 37 histories. Stated as a limit. |
| a441d35, 3e27984 | An old disk undoes a cancellation, an amendment or a release | Yes: a single node cannot know. The guarantees lacked this case, and now state it | Slightly: the further set may have any origin. The rule for releases requires evidence, a held state after the restore. |
| 9eefa63 | Model: a device needs the account record to amend | Yes, for a sibling that cannot know the outbox relay | It also excused the device that had uploaded. Fixed. The 250,000 interleavings with all faults still pass. |
| 3d34c72, 84b0b8d | A concurrent change can be missing despite its lower version | Yes | No new path: a fault is still required, and near misses are tested. |
| bdb1fd6 | The deadline counts from the contact's first request to move; the audit syncs changing devices first | Yes: the contact had no mailbox before | The deadline is sound. The audit's order can hide a skipped write of the account record. |
| 16222c9 | The 3 minutes start when the device runs | Yes: the simulator kept it closed | Replaced by 3d34c72. |
| 15f025e | Model: the time to amend counts from the upload | Yes: nothing can be amended earlier | No. |
| 21a9926 | `keyupdate@` is no leaked recipient | Yes: nobody can sign up with that name | No. |
| 8c26613 | Updates are recorded before the commit | Yes: a kill hid them | No. Applying them is still checked after the commit. |
| 0723538, c1857c7 | Redirections are not counted as sets | Yes | The client's own ID marks them. A full set under such an ID would show in the mailboxes of contacts who did not move. |

Commits 52f272c, 4033937, 7e04b2d and d064f02 change no verdict. No seed, fault, duration or limit
of `scenarios/faults` or `test/faults` has changed since it was added. The test lowers the time
scale on small machines, as it has from the start.

## The fixes

Each of the six fixes in `internal/sim/check` has a test that fails without it. With them, no
history fails that passed before, and `go test -tags faults ./test/faults` passed in its one run.

The narrower `merged_after_run` has a cost. If all three record relays are unreachable and nothing
else is, it reports a correct run. None of the six histories that use the excuse is affected.

Two further restrictions were tried and not kept:

| Restriction | Result |
|---|---|
| Ignore client faults that were not seen to take effect | It found 2 more of the 605 repeated uploads. A crash point that is never reached still restarts the process twice, so the rule is wrong. |
| Ignore the second outbox relay | It found none more, and two histories got further violations. |

The remaining gaps need more in the history: the requests to the record relays, and the relay that
each mail went to. Then an excuse could require a failed request on the actual path. The record
writes have been added since; see [excuses.md](excuses.md).

## Second review: the changes since a5bcf17

Its author again wrote none of the reviewed changes. No seed, fault, duration or limit of
`scenarios/faults` or `test/faults` has changed, and no check of the model test.

Eleven complete histories of failed soak seeds were judged again: with the current checker, and with
each of the five rules that accept more taken out. Four of them each change the verdict of the one
history that led to them, and the fifth of none. No rule moves the counts of reported defects below
by more than three. The histories differ from those above, so the shares are not comparable.

| Injected defect | Reported |
|---|---|
| Every fetched update is removed | 6,927 of 8,964 pairs (77%) |
| Every update arrives 19 minutes later | 1,438 of 8,964 pairs (16%) |
| A mover uploads the last list again | 530 of 701 movers (76%) |

No change had to be narrowed or reverted.

### Rules of the checker

| Commit | Change | Old check wrong? | Is the new one as strict? |
|---|---|---|---|
| 24e452f | `merged_after_run` needs a failed write for every copy | Yes: it hid a skipped write | Stricter. A device that stays 2 minutes and never retries a failed write still passes. |
| 24e452f | A further path to `devices_shared_no_relay` | Yes: the guarantees name the case, and only faults of outbox relays counted | It accepts more, on the same evidence. None of the 11 histories needs it, so only its unit tests support it. |
| 747ee44 | A read does not count if an old disk had undone the write | Yes: the sibling cannot have seen it | Yes, except that it does not require a running device to repair the lost copy. That needs an old disk on the only shared copy. |
| 9200fba | An unobserved release is dated by its first arrival elsewhere | Yes: the arrival proves the release | Yes. A reported hold overrides it, arrivals on relays with wrong clocks are left out, and the deadline does not use it. |
| eebf217 | A change can be missing from a chain of saves | Yes | Yes. It only identifies the change; a fault is still required. |
| eebf217 | One more copy for a redirection that an old disk lost | Yes: one node cannot know | Yes. It needs an upload inside the lost period and one after it. |
| 4e51baf | No excuse once the locator is written | Yes: too lenient | Stricter. |
| 5b64629 | A client's old disk is two short outages | Yes: too lenient | Stricter. |
| a50194b | One release per burst between hosts | Yes: it added the burst's length to a latency | Yes. Deadlines count from the save, and the reported latency is still an upper bound. |

Commit cb1d141 only adds a counter to the checker. Its faster parsing of updates
searches the same bytes, and now the armor's checksum line too.

### Faults, waits and fixtures

| Commit | Change | Old test wrong? | Is the new one as strict? |
|---|---|---|---|
| da78b6b | A slow or full disk lasts from its first effect | Yes: one in nine met no write | Yes. The excused interval keeps its length and starts later, by up to 6 simulated minutes, and so can the deadlines that it restarts. The test still requires an effect. |
| c0d4ba5 | A power loss waits for a relink, which syncs one profile; a restarted process opens only its own profiles | Yes: it injected a state that no machine can reach | Yes, but that one profile has no unsynced writes right after the relink. |
| 07c9eaa | A restarted process no longer reads its mailboxes before it runs its devices | Yes: the simulator kept them closed, and the checker blamed the product | Stricter: the excused downtime is shorter, and an update that a kill hides counts as missing. |
| 9ccdb05 | A host whose schedule times out still writes its result | No verdict changes | Yes. The timeout is an error in the result, which fails the run. |
| a59032e | An old disk may lack the store directory | Yes: the injector failed, not the product | Yes. The node has to recover from that image. |
| 85790a9, f57dc71 | The model has hanging relays, wrong clocks and rechecks | No: these are additions | Stricter, by two classes of faults. A recheck's request is never lost in the model. |
| 87b0711 | Stock relays in tests get a stock greeting | Yes: the fixture greeted as Vostok, for which updates now wait 10 minutes | Yes. No assertion changed. |
| 40915d9 | `TestDeviceHoldsABurstOnAStockRelay` ignores queued mail that names the dead address | Yes: the drain order has to stay queued | Yes. Updates do not name that address, so they are still awaited and counted. The number of orders is not checked. |
| 40915d9 | The Delta Chat test driver skips messages that it cannot load | Yes: the core deletes status lines | Nearly: an expected text that fails to load still times out, but an unexpected one would pass. |
| d2ea8e6 | `TestCrashDuringShutdownMailingNotifiesOnce` waits for the restart | Yes: it read from a dying process | Stricter: the notice now always reaches the new process too. |
| 729fc7e | The backlog benchmark settles before its kills | Yes: an unacknowledged chat message counted as an update | Yes. The count is still exact. |
| 85f185d | Late and retried batches in the federation tests | The protocol changed | Yes, but no test let the last batch of a retry overtake. That hid a defect; see [independent-check.md](independent-check.md). |
| 7155f4a | The comparison scenario loses its faults | No fault test: it compares numbers of hosts | Its results say nothing about faults. `scenarios/vostok` keeps them. |

## Third review: sliced updates wait for port 443 (6fd32ec)

Its author did not write this change. The change is sound and loses no mail beyond the stated
limits, but the privacy promise now says more than the code does. The measurements come from
temporary tests on the fixtures of `federation` and `queue`, which were not committed.

| Question | Verdict |
|---|---|
| Was the old test wrong? | Yes. `TestUpdatesWaitForTheHTTPSPortOfAVostokRelay` required the fallback that caused finding 4 of the [independent check](independent-check.md). |
| Is the new one as strict? | Yes. One expectation is inverted, for an update of 24 hours instead of 10 minutes, and it fails on the old code. The other three are unchanged. It does not check that the update leaves once the port returns; in a temporary test the next attempt delivered it by a link. |
| Can updates be lost? | Only as stated. The error is temporary, so they stay queued, and are refused after 30 days like those for any unreachable relay. Whole updates queued behind a sliced one wait too. |
| Can chat be stranded? | No, but delayed. Both classes share the destination's backoff of at most 30 s, and a waiting update now keeps it up for 30 days instead of 10 minutes. After 70 s of failing updates, the first of 200 chat messages took 11.8 s and the last 12.0 s, in one run. The guarantees do not state this delay. |
| Does a sliced update never reach a Vostok relay by SMTP? | **It still can.** The greeting is consulted only if port 443 does not answer. With a Vostok greeting, an update for two recipients went by SMTP at once after status 502, and after status 404 or *unsupported* followed by a failed `/mxdeliv`. |

The last row needs a proxy that terminates TLS in front of the relay, or a receiver that does not
accept the sender's certificate. Recipients then get each other's anonymous key packets, and an
update whose reply was lost on a link can arrive twice. These paths are older than the change, and
the page on delivery lists them. But `docs/guarantees.md` promises a contact on a Vostok relay only
their own key packet, and states no such limit. The proxies of `test/blackbox` pass TLS through, so
its seeds do not cover these paths.

## Fourth review: the two failed soak seeds (f2b866f, f0458c6, 508b5d7)

Their author did not write this review. No simulation was run for it. On the saved histories of
seeds 2221523541 and 3795871283, the new checker reports the same violations and the same counts
of excuses as the old one.

| Test change | Is the new one as strict? |
|---|---|
| A lost account no longer excuses an update for an online user | Stricter. |
| For chat, 3 minutes without a fault replace 10 fixed minutes | Not always. For the eight pairs of a lost disk and an online user in the two histories, the excuse lasts 7 to 8 minutes in five and 17 to 21 in three. The documented limit is the next login, so the form is right. But a delay restarts the count, and nothing tests whether the account was lost. |
| Settling ignores what a relay with a lost disk defers | No missing delivery passes, because the audit still judges each. It also ignores an online user's update that awaits a retry of up to 10 minutes, so a run that ends soon after the loss can fail wrongly. |
| `IsRedundant` needs one term and one leader | The predicate is stricter, so the fault and its excuses last longer, and cover a slow election. The documents state that election. Only a unit test checks that it starts at once. |

Of 13 mutations, five passed the tests. One is equivalent. The other four now fail: any fault
counts as an outage, the 3 minutes may precede the loss, only movers have downtimes, and the
deferred count never falls. The settling rule had no test, and has one now.

| Product change | Verdict |
|---|---|
| Immediate campaign | Safe. It is an ordinary pre-vote, once per leadership, and the vote floor still applies. **Fixed:** during a transfer, the third node's response could overtake the successor's vote request, and the closing leader then campaigned against its successor. |
| Deferred slices | No promise is harmed. Receipts and lookups treat a deferred address like a refused one, and an operator's forward is decided earlier. **Fixed:** reserved and invalid addresses, which no login can create, were deferred for 30 days too. |
| Hold of 12 minutes | Right. The upload follows the first change, so the hold covers a burst of 10 minutes. The margin for a late amendment falls from 10 minutes to 2. |

Two costs of the deferral remain. Both come from reading the code and were not measured.

- Any account can queue slices for invented addresses. Each is retried every 10 minutes for 30
  days, with a write at the sender and an uncached read in the receiver's transaction. Before, it
  cost one attempt. A longer backoff after the first day would cut that.
- Deferred updates keep their age, so they overtake the retry of a failed batch. More than eight
  batches of them displace it from the receiver's memory, and it is stored twice. Clients ignore
  the copy. Full mailboxes could already cause this, but a lost disk defers far more.

## Fifth review: the audit, early elections and preloads (07c74a7 to a98076a)

Its author wrote none of these changes. It rests on reading and on the packages' tests, and found
nothing to fix. No seed, fault, duration or limit of `scenarios/faults` has changed.

| Change to the simulator | Is it as strict? |
|---|---|
| An optional user runs one device | For `scenarios/faults`, yes: `apply_share` is 1, so no user is optional and every device runs. Elsewhere the siblings of an optional user go unchecked, and no figure counts them. |
| 8 attempts to read a mailbox, not 4 | For deliveries, yes: only a complete read is recorded, and deadlines use the relay's arrival time. A relay that is unavailable during the audit now passes for longer. |
| The audit runs in client processes | Yes. Their shares partition the host's users, and they get no simulated disk or crash point. An error or an exit fails the report. A skipped mailbox would show as a missing delivery. |
| The audit paces itself | Yes. The pace decides only about optional clients; every offline user's mailboxes are read. |
| Archived profiles | Not used with simulated disks. After a kill at any step, the database file wins if it exists. |
| Cached certificates | Yes. They only seed profiles and map fingerprints to users. Updates are still verified by the client. |

The counts stay true. A delivery counts as applied only if a device's recorded list is the final one,
and as decrypted only if the recipient's key opened it. The progress line's "with a real client"
includes users whose devices are all lost, and is not in the report.

| Product change | Verdict |
|---|---|
| Early elections | Safe. Each is a pre-vote, the vote floor applies, and a node that is catching up never campaigns. Reads use no lease, so forgetting a leader cannot make one stale. Each trigger causes one campaign. Seven runs of `scenarios/faults`, sampled while in progress, were in terms 6 to 9. |
| Deferred commit index | Safe: to Raft it is a delay of one heartbeat. Followers serve no reads, and a new stream drops the buffer. |
| Preloaded states | Safe. Every write of a mailbox, a drain or an account's state touches its cache key, which excludes it from the page. A failed commit discards the page, and a new term has new caches. No fault test had enough mailboxes to start a preload, and the drain's had no test; the [independent check](independent-check.md) now covers both. |
| The collector's target | Changes no answer. A busy heap can take 2.5 times its live size, which the page on storage states. |
| New profiles skip the migrations | Safe. A test compares their columns and indexes with those of an upgraded profile. |

One cost of the early election remains. A node reports its role every 250 ms, so a new leader that
is silent for three ticks can still look like a follower. The node then forgets it until the next
heartbeat, and drops the connections that it forwards. One log of a loaded run suggests this, with
a gap of 49 ms and no election.

A later fix (c00c66b) also rechecks an announcement that its relay did not have. It is sound: the
step that a recheck ends counts as one with a lost reply, and a pass ends at most four steps that way.

Two more changes were read, and neither had to be changed:

| Commit | Change | Verdict |
|---|---|---|
| 0d58bb3 | A relay is redundant only if its nodes are within 1,024 entries | Stricter, so a simulated disk fault and its excuses can last longer. The bound counts entries of about 1 MiB at most, not bytes, so a follower within it can still need a snapshot. Above about 4,000 commits per second, the age of a report alone would exceed it. Neither case was measured. |
| 2af4195 | A proxy retries after `EMFILE`, and a replicated node's view has its own | As strict: the delay is no recorded fault, so it excuses nothing. A lack of descriptors is no longer reported as an error. |
