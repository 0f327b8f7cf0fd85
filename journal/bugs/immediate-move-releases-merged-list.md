# `move --now` released a sibling's concurrent change too

**Found by** the virtual-time soak, seeds 9061, 1799510980010 and 197. Seed 197 began to fail when an added fsync changed its timing.
We first listed it as an expected failure, which was wrong: CI runs that seed.

**Symptom.** One device ran `move --now` while a sibling saved an ordinary change, and a third change followed within the hold.
Contacts got three sets instead of two.

**Cause.** The merged list inherited the request: the immediate change sorted last, and the command's pass kept `releasesNow` when
it restarted with a newer version. The sibling's change thus lost its hold, and the third change started a new burst.

**Fix.** A request releases one set. `State.EndsHold` is false for a change that did not know an earlier held one, and a pass
drops `releasesNow` once a holder has had its version. If the device merges before its first upload, the merged list is that one set.

**Cost.** If `move --now` is interrupted before its upload, and a sibling has changed the list concurrently, the updates wait for the ordinary hold.

**Tests.** The two schedules `immediate-move-beside-sibling-change*`, which violate `budget` without the fix.
