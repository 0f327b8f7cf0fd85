# A departure voided the removal that a sibling had queued

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The phone removed Carol offline, and the laptop then left the group. Carol stayed a member, and got later mail.

**Cause:** The removal arrived from a non-member.

**Fix:** A member who has left by themselves can still announce a removal that is dated before the departure, until another member's message arrives.

**Remaining:** After that it is ignored (`TestKnownIssueRemovalThatADepartureAndAMessageOvertakeIsIgnored`). A backdated removal looks the same, so without
that bound a former member could expel the others years later.

**Test:** `TestRemovalAppliesAfterItsAuthorsLaterDeparture`.

**Cost:** Until that message, a former member with a modified client can make a removal that they could have made before leaving.
