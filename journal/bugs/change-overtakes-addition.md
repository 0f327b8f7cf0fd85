# A group change that overtook its author's addition was dropped

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A new member removed another. A device that got the removal before the addition went on writing to the removed member.

**Cause:** A non-member's view of the group was not stored.

**Fix:** A group keeps its last 8 changes from non-members. An addition applies those whose sender had seen it, so nothing that a member sent while removed counts later.
Whoever knows the group's ID can displace them; the change then comes with a later message, as before.

**Test:** `TestChangeThatOvertakesItsAuthorsAdditionAppliesWithIt`.

**Cost:** One more read per addition, and up to 8 member lists per group.

**Found in the review of this fix,** by another tester (a model): a removed member with a fast clock left, and was added again. The departure's own timestamp counted as
proof that he had seen the addition, and undid it. The departure of a former member is no longer kept (`TestIgnoredDepartureUndoesNoLaterAddition`).
His own device had ignored that addition before this fix too. We dated it above the ignored departure, by up to 10 minutes.

**Undone.** Storing the time of an ignored departure let a delayed addition undo a later departure for the whole group, as an independent tester (a model) showed
(`TestDelayedAdditionUndoesNoDepartureForTheGroup`). What remains affects one device: `TestKnownIssueMemberWithAFastClockIgnoresAnAddition`.
