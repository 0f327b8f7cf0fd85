# A stranger who deleted their message still got updates

**Found by:** A test of a lead from an independent tester (a model).

**Symptom:** The user had no message from the stranger, who got the next update. Had the deletion arrived first, they would not have.

**Cause:** A deletion did not undo the sighting that its target had caused.

**Fix:** The profile counts the messages of a contact who is seen only through them. When the contact has deleted all, they are unseen again.
Writing to them, an import, an edit of the contact, a request with an invitation, or a sibling's copy of the contact makes the sighting final.

**Not changed:** An expired message still counts, however short its timer. Its sender has not withdrawn it, and may write again in a year.

**Tests:** `TestDeletedMessageMakesNoStrangerEligible`, `TestDeletionWithdrawsOnlyTheLastSightingOfAStranger`.

**Cost:** One row per unanswered stranger, one more read per received message, and one more statement per recipient of a sent one.
