# An old backup revived a removed member

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 70 days after Eve's removal, Alice restored an earlier backup and wrote. She and a newer member then sent to Eve permanently.

**Cause:** Messages name a removal for 60 days, so nobody corrected the stale view.

**Fix:** A device that gets a view from before a removal names that removal for another 60 days, under its original timestamp. It therefore outranks no later addition.

**Remaining:** Eve gets what those two write until they have a message from a member who knows of the removal.

**Test:** `TestOldRemovalIsNamedAgainAfterAStaleView`.

**Cost:** The optional stored field `contradicted_at`.
