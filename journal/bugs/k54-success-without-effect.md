# Commands reported success and did nothing

**Found by:** An independent tester (a model), on real processes.

**Symptom:** On a removed device `join` exited with 0 and `sync` stored new mail. After an edit under a clock 2
hours fast, the next edit had no effect.

**Cause:** `join` only logged the removal, and `sync` checked it after the fetch. Amendments are ordered by
date, and a date was raised above earlier ones only within an hour.

**Fix:** `join` reads before it acts, like the other commands, and `sync` stops if the device knows of its
removal. An edit or reaction is dated after the one that it replaces, which receivers of earlier releases follow
too.

**Tests:** `TestRemovedDeviceNeitherJoinsNorFetches`, `TestAmendmentsApplyAfterAClockCorrection`.

**Cost:** One fetch in `join`.
