# A restore removed a device that had begun as a copy, and a split undid a removal

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a backup, the profile was copied and became two devices. A restore removed both, and so got none of the later messages. Also, a device that was
removed while a copy of it split off linked itself again.

**Cause:** A restore extended its removal to every successor. `device remove` had the same relink count as a split, so the two looked alike.

**Fix:** A device that is linked again marks its successor as separate. Nothing shows which of the two wrote an earlier backup, so its restore spares the successor, and the
shared ID links itself again if it is still in use. `device remove` raises the relink count as a restore does, but twice as far, and always extends to successors that it did not know.

**Tests:** `TestRestoreOfABackupFromBeforeASplitKeepsTheSurvivor`, `TestRemovalOutranksAConcurrentSplit`. An earlier test required the removal of both devices; it now requires that of a rolled-back one.

**Cost:** The optional field `is_separate`. If the lost device was the successor, it stays linked until `device remove`.
