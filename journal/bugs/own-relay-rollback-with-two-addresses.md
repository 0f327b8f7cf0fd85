# With two addresses, a sibling missed a rollback of the user's own relay

**Found by** an independent tester (a model), on real processes. A device sent chat and stayed offline, its relay returned to a disk snapshot, and a sibling got the copy from the second relay.
The message never arrived if it was still queued, if it had been written offline before the snapshot, or if a device's clock was 10 minutes wrong. Nothing was pending.

**Cause.** No mark confirms such a gap as a loss. For any other gap the sibling compared only local chat, and by the date that its author's device had given it.

**Fix.** The sibling stores when its copy reached a mailbox. Only the relay that took the submission sends that copy, and a relay that is down sends nothing.
So an arrival inside any of its gaps shows that it has lost that period. Conversely, the copy of a lost submission either never arrives, or arrives inside the gap. No device's clock takes part.

**Rejected.** Comparing the date of the message would repeat all that was written during a harmless outage. Taking the absence of the copy from the first mailbox as evidence
needs no clock, but a new device would repeat all chat that only the second mailbox still has.

**Tests.** `TestSiblingNoticesARollbackOfItsOwnRelay`, `TestLosslessCrashRepeatsNoChatOfAnAccountWithTwoAddresses` (0 resends).

**Cost.** With two addresses, each copy costs one more row write and about 45 bytes. A harmless restart can repeat a message whose copy reached the second relay after the first one's last write,
or within the difference of their clocks around the outage.

**An earlier release** records no gaps. Its restore reopened only the attempts that existed at the login, and missed the copies that were read later: 13 of 14 in the tester's runs.
The 30 days before that login now count as its gap (`TestSiblingRepeatsWhatItsOwnRelayOfAnEarlierReleaseHasLost`). A sibling then repeats all chat that it had not yet read, once, as it did when the second mailbox was read first.

**Open.** A loss is missed within that difference, or one second, of the ends of the gap (`TestKnownIssueWrongClockOfTheSecondRelayHidesARollback`). A margin would repeat chat at every restart.

## Later finds

Another tester (a model) found three more losses on real processes. `TestSiblingRepeatsWhatItsOwnRelayOfAnEarlierReleaseHasLost` has a case for each.

| Trigger | Cause | Fix |
|---|---|---|
| One progress request fails | Without tickets the failure was dropped, and the attempt counted as delivered | With a relay that has an epoch, silence counts only after its answer |
| The restored `dcdf494` relay is upgraded | Any gap disabled the rule for an earlier release | Only a loss does; the first gap ends the 30 days |
| The sibling is 2 hours slow | Its time of the restore was compared with a relay's time of arrival | It asks for the relay's clock, and adds its own lag |

**Cost.** A sibling's chat stays pending while the relay's mailbox works and its API does not. For 30 days after the restore of an earlier release, a check about a sibling's chat makes one more request.
If that fails, the lag is not added.

**Open.** A fast sibling repeats the chat that follows such a restore, for as long as its error (`TestKnownIssueFastSiblingRepeatsChatThatFollowsARestore`). Subtracting a lead would lose mail if the relay's clock is the wrong one.
A difference between the two relays' clocks moves later chat into a harmless gap (`TestKnownIssueWrongClockOfTheSecondRelayRepeatsChat`). A fix needs the offset between them at the arrival, which nobody records.

## A regression of the correction for a slow sibling

A third tester (a model) lost chat on 8 of 12 accounts whose restored `dcdf494` relay was 40 days fast. Its lead was taken for the device's lag, which moved the start of the 30 days with their end.
The start now stays 30 days before the device's own time of the restore (`TestSiblingRepeatsWhatItsOwnRelayOfAnEarlierReleaseHasLost/fast_relay`).

**Open.** That tester also showed these cases on real processes. No fix was tried.

| Effect | Cause | Test |
|---|---|---|
| Any loss after the upgrade of a restored `dcdf494` relay hides the restore: 4 of 8 accounts lost chat | A loss disables the rule for an earlier release, although its gap lacks the lost period | `TestKnownIssueLaterLossHidesTheRestoreOfAnEarlierRelease` |
| The restore of a `7266670` relay is not noticed: 3 of 3, also with a `dcdf494` client | By reading: that relay has no epoch, and the sibling's cursor stays valid. The test imitates it with a disk rollback without gaps | `TestKnownIssueSiblingMissesARestoreWithoutAnEpoch` |
| A slow sibling that is corrected after its first `sync` misses the restore: 4 of 12 | The current lag is added to a time that was stored on the earlier clock | `TestKnownIssueCorrectedClockHidesTheRestoreOfAnEarlierRelease` |
| A restored relay that is 6 hours fast repeats later chat: 5 of 8, a regression | Its lead counts as the device's lag, which moves the end of the period | `TestKnownIssueFastRelayRepeatsChatThatFollowsItsRestore` |
| A lossless restore repeats all unread chat, now also after an upgrade: 20 of 20 messages | An earlier release does not record what it has lost | `TestKnownIssueLosslessRestoreOfAnEarlierReleaseRepeatsChat` |

The test of the fast sibling used to stop a relay, which caused a repeat with a correct clock too. Without that stop, a correct clock causes none.

The repair for a fast relay also lengthens the period for a slow device: one that lagged by 10 days repeated chat of 33 days ago, as a further tester (a model) showed.
