# Leaving a group offline voided the earlier messages

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Of the messages queued before `group leave`, all but the first were `from_non_member`, and a timer change was ignored.

**Cause:** A message has the group's state at its submission, so the first one already carried the departure.

**Fix:** While a later message to the group is queued, a message lists the user as a member with timestamp 0, which undoes no departure.
The first version did that for all but the notice, so a member whom an offline sibling had added never learned of it (another tester, a model; `TestQueuedAdditionShowsASiblingsDeparture`).

**Test:** `TestMessagesBeforeAnOfflineDepartureAreFromAMember`.

**Cost:** None.
