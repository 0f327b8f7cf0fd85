# A group change that overtook its author's addition was dropped

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A new member removed another. A device that got the removal before the addition went on writing to the removed member.

**Cause:** A non-member's view of the group was not stored.

**Fix:** A group keeps its last 8 changes from non-members. An addition applies those whose sender had seen it, so nothing that a member sent while removed counts later.
Whoever knows the group's ID can displace them; the change then comes with a later message, as before.

**Test:** `TestChangeThatOvertakesItsAuthorsAdditionAppliesWithIt`.

**Cost:** One more read per addition, and up to 8 member lists per group.
