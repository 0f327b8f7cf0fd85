# A group message did not keep its silent recipients eligible for updates

**Found by:** An independent tester (a model), on real processes. dcdf494 has it.

**Symptom:** A restored device that got the user's group message as history left the members out of its update.

**Cause:** History carries a message's contact for the time of the sighting. An outgoing group message has none.

**Fix:** It carries the group's members who have been seen, once per mail. Members who were ever deleted are left to their own entries.

**Test:** `TestGroupMessageFromHistoryMakesItsRecipientsSeen`.

**Cost:** One certificate per member in each round of history with the user's messages to that group.

**A second cause,** from the same tester: a group message renewed only sightings older than 18 months, so that large groups would not displace other contacts. A silent member could then
be left out 18 months after the user's last message, instead of 3 years. It now renews them daily, like any message (`TestGroupMessageRenewsTheSightingOfItsRecipients`).
That costs one write per member and day, and the members of an active group count among the freshest 5,000.

**Found in the review of these fixes,** by an independent tester (a model): the members of two groups of 800 filled each history mail, so 60 messages cost 536 MB instead of 33 MB.
They now go once per round, or once more if the round is interrupted (`TestHistoryCarriesTheMembersOfAGroupOnce`). The traffic was not measured again.

**Open:** the daily renewal dates a sighting by a fast clock, which then outlasts a sibling's deletion of the contact within the skew (`TestKnownIssueGroupMessageFromAFastClockOutlastsAContactDeletion`).
dcdf494 passes. Backdating the sighting was rejected by reading: the devices would disagree about a deletion that really came first. Undoing the renewal misses updates with correct clocks.
