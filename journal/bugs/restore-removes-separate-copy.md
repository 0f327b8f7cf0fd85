# A restore removed a device that had begun as a copy, and a split undid a removal

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a backup, the profile was copied and became two devices. A restore removed both, and so got none of the later messages. Also, a device that was
removed while a copy of it split off linked itself again.

**Cause:** A restore extended its removal to every successor. `device remove` had the same relink count as a split, so the two looked alike.

**Fix of the removal:** `device remove` raises the relink count by 2^16, and extends to the successors that it did not know (`TestRemovalOutranksAConcurrentSplit`).
A restore raises it by 2^24. At first the removal's increment was the greater one, and another tester (a model) showed that a restore then spared
the survivor of a mutual removal (`TestRestoreRemovesTheSurvivorOfAMutualRemoval`).

**Tried and undone for the restore (278566e):** A device that was linked again marked its successor as separate, and a restore of an earlier backup spared both.
So the lost device that wrote the backup went on working, even if the copy had long been removed. That breaks C9 silently. The removal of both is reported,
erases no profile, and `--keep-original` avoids it.

**Open:** A restore, or a removal that does not know of the split, removes both devices (`TestKnownIssueRestoreRemovesASeparateCopy`, `TestKnownIssueOfflineRemovalRemovesASeparateCopy`). The copies are equal byte for byte,
and whichever syncs second takes the new ID, so nothing in the profile shows which one wrote the backup.
