# A restored device turned off a group's timer

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A restored device got a Delta Chat group from its sibling, and its first message turned the timer off.

**Cause:** History brought a timer only through messages. These had expired, and a group that is created with a timer has no notice.

**Fix:** History has the timers of its groups. A device adopts one only with a group that is new to it, so no order of changes is needed.

**Test:** `TestHistoryBringsTheTimerOfANewGroup`.

**Cost:** The optional field `timers`.
