# K58: a sender to a removed address got no list

**Found by** an independent tester (a model), on real processes.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The message came on day 21, and was fetched on day 32. Or the device's clock was corrected by 40 days after the move. | Contacts without an upload are left out once the change is 30 days old by the device's corrected clock | A message that names only removed addresses marks its sender in the account state as owed the update | `TestSenderDuringTheDrainGetsTheListFromADeviceThatReturnsLater` |
| The sender had fetched the update, and then restored an older backup | Their relay had deleted it, and the mover reopens only after 20 days | A restored profile looks up all its contacts once | `TestRestoredProfileFindsAMoveThatItHadFetchedBefore` |

**Rejected.** Owing the update to everyone who was seen within 30 days of the change: a device without evidence would send to all of
them again. Reopening before day 20: the mover cannot tell a restored sender from one whose update is still unfetched.

Our first mark was an ordinary reopening. An independent tester (a model) showed that a returning sibling then voided the delivery that
another device had made (`TestSiblingThatReturnsAfterTheDrainRepeatsNoSendersUpdate`).

**A sibling that has been off since before the move** and returns after day 30 fetches the message before it learns of the move, and so set
no mark. Accepting missing evidence for the version was not enough, and the date of a sighting is that of the fetch. Now the contacts that a
device has when it adopts a sibling's change are never too late, unless that change retired the locator. That also serves a contact whom only
this device knew. Those who have the update are in the summary or the holder's listing, and get no second one
(`TestSiblingThatLearnsOfAMoveAfterTheDrainUpdatesItsContacts`).

**Cost.** Up to three record reads per contact after a restore. The stale clock correction itself stays until the next change, so a
contact who is only imported in that time is still left out. A profile that is put back by copying its files makes no lookups.
