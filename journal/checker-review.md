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
