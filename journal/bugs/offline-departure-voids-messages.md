# Leaving a group offline voided the earlier messages

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Of the messages queued before `group leave`, all but the first were `from_non_member`, and a timer change was ignored.

**Cause:** A message has the group's state at its submission, so the first one already carried the departure.

**Fix:** Only the notice carries the user's own departure. Other messages list the user as a member with timestamp 0, which undoes no departure if they are sent again.

**Test:** `TestMessagesBeforeAnOfflineDepartureAreFromAMember`.

**Cost:** None.
