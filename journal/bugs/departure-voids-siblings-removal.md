# A departure voided the removal that a sibling had queued

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The phone removed Carol offline, and the laptop then left the group. Carol stayed a member, and got later mail.

**Cause:** The removal arrived from a non-member.

**Tried and undone (0428dbe):** A member who had left could announce a removal that was dated before the departure, until another member's message arrived.
A backdated removal looks the same, so in a quiet group a former member with a modified client could expel everybody, at any later time. A removed user
takes the next message for an invitation, so that former member could then also join again. That breaks C20, and is worse than a removal that any member can repeat.

**Open:** `TestKnownIssueRemovalThatItsAuthorsDepartureOvertakesIsIgnored`. `TestFormerMemberCannotRemoveTheUserByBackdating` fails with the attempt.
