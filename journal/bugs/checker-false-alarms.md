# The checker reported correct runs

**Found by** the virtual-time soak; independent testers (models) traced the first three.

| False alarm | Rule now | Planted bug that it still reports | Test |
|---|---|---|---|
| One node restarts while a peer is down | The relay is down until that peer returns | `restarted-nodes-never-vote` | `TestRestartedNodeWaitsForBothPeers` |
| A sender's relay reaches no record relay of the recipient | A lookup needs one that the sender's certificate names | `lookups-find-nothing` | `TestLookupNeedsARecordRelay` |
| `move --now` changes nothing and releases a held version | It ends a burst, but only if it falls into one | `no-hold-after-idle-release` | `TestOnlyDocumentedLimitsExemptASurplus` |
| A sibling reads a change before its own device has reported the save | The change belongs to the device that requested it | None | `sibling-reads-change-first.txt` |
| A crash hides that a list was published, and the sender has it | That list is the current one, whether its relays are dead or only down | None | `list-published-before-a-crash.txt` |
| A device misses a move, and every relay and record relay that it knows is removed | `device_without_relay` | None | `TestDeviceIsIsolatedOnlyWithoutAnyRelay` |
| An account without three record relays has no standby | Any one of its relays may be the only holder | None | `TestStandbyNeedsThreeRecordRelays` |
| A relay is removed during a change, and the soak reports a missing update as `holder_down` | A removed relay is not down, so the update gets its real cause | None; no deadline moves | `TestRemovedHolderIsNotReportedAsDown` |
| A device is killed in a second change and stays off, and a sibling sees that list first (seed 1799510979437) | `change_published_late` is about the device that requested it | None; the test has a device that keeps running | `TestInterruptedChangeThatASiblingSeesFirst` |
| A sibling starts the drains of a change before its device reports the save (`scenarios/faults`, seeds 1, 2027010901 and 2027010903) | Copies count as merged from the request of the removal on. A rule only for new mailboxes missed `address remove`. | None; the tests have a further copy and a later request | `TestCopiesAreMergedInTheNewMailboxBeforeTheSaveIsReported`, `TestCopiesAreMergedOnlyAfterARemoval` |

On real processes, a disk that filled between the publication of a move and its save failed the call, and the retry found nothing to do. The simulator recorded
no change, so the set exceeded a budget of 0 (`scenarios/faults`, seed 2027010901). A call with a failed save now counts as interrupted (`TestChangeWhoseSaveFailedIsNotOmitted`).

Two further errors were the simulators'. In virtual time, a killed process recorded a list that its profile never got (seed 853).
On real processes, `settle_timeout` counted from the last scheduled action, so the audit could begin in the hold of a late move; it now counts
from the last one that ran. That has no test. We rejected "not judged" for a deadline after the end of the run: a run ends as soon as its relays
are idle, usually before the deadlines, so that would hide every lost update.

`TestHostOfRelaysResumesAfterItIsKilled` hung once on a busy machine: its host was killed after about 90 s instead of 3, too late to resume. We infer
that `sync(2)` delayed the first checkpoint. The simulator now syncs only its own directory.

An independent review (a model) found that four of the corrections excused too much:

| It excused | Rule now | Test |
|---|---|---|
| A device that was online and ignored its sibling's list, as `device_without_relay` | No session may lie between the list's publication, or a later restore, and the last removal | `TestIsolationDoesNotExemptAnEarlierSession` |
| Without a standby, a missing update after the death of a relay that the mover had left | Only the relays of the burst can be its holder, unless a fault hit one of them or a record relay at the upload | `TestRemovedRelayIsNoHolderWithoutAStandby` |
| A further message for a contact who was imported again at any time | Only an import before the message arrived | `TestOnlyAnEarlierImportExcludesAContactFromASet` |
| Any error of a simulated user's removal whose other addresses are on stopped relays | Only `move.ErrNoReachableAddress` | `TestOnlyTheRefusalToRemoveTheLastWorkingAddressIsExpected` |

**Open.** If a contact moves with an update unread, fetches only its forward, and the old relay then closes, the checker takes the forward's arrival for
the update's (`-profile long`, seed 770123). Virtual time reads no mailbox but through a device, and a rule without that evidence would also excuse a late update.
With a `sync` before the move, that schedule passes, and shows the update in the mailbox 12.5 minutes after its save.

**Open.** On real processes, `performChange` recorded only the seeded record relays, so the checker learned of a replacement only at the audit.
Seed 1421420 of `scenarios/faults` failed `no_repeats` for forced releases with two of the three actual record relays dead.
It now also records those of the new certificate. No rule changed, and this has no test of its own. It helps only if the audit
misses the replacement, which we have not confirmed for that seed.

On real processes, a device was killed between the publication of an `address add` and its save, and a sibling's move removed that address before any
event had the list. The checker took the copies from that address's drain for repeats (`scenarios/faults`, seed 2027010900). A device now records each list as a proposal
before it publishes it (`TestDrainOfAnAddressThatWasOnlyProposedIsNoRepeat`).

On real processes, no event had a new list before the device replaced a record relay, because a kill had hidden the save, or two changes had merged. The checker then expected an update
with the replacement's version, although the contacts had the same list (`scenarios/faults`, seeds 2027011015 and 2027011017). Proposals solved the first case
(`TestRecordRelayReplacementAfterAProposedMoveIsNoChange`). The second returned in a starved run, as violations of reach and status: no device proposes a merged list. A device with
siblings now also records its list before an upload (`TestHistoryHasTheVersionOfAMergedList`). Taking the version from the contacts' copies was rejected: the checker
would trust what it is to judge. Polling the list, as in virtual time, can miss it when the device is starved.

## A drain that an interrupted move has redirected

A contact moved from r0 to r2 and back, and crashed after she had redirected her first address's drain to her new one on r0. An update then waited there, in time, until r0 closed
with her device still off. The checker counted her second move only from its publication, took the drain to lead to r2, and reported the update as never delivered. The product
had no path: she had no address left, and the sender sends it again once she has one. A drain now counts as a path only if no saved list would lose the mail
(`TestDrainMayLeadToAListThatIsOnlySaved`, `contact-returns-to-a-closing-relay.txt`). The same schedule without the crash had always passed.
A second reader (a model) accepted the rule, and noted that it is wider than this case: it also excuses a delay until that relay's loss if the device never redirected the drain.

## A new relay that dies between the sign-up and the save

`forwarding` skips a user whose relay has lost data since the first save. It demanded a forward to a relay that had been destroyed 2 s before that save, although no mailbox
existed there (`new-relay-dies-before-the-save.txt`). The devices read the mail in the old mailbox.
