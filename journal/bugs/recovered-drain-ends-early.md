# A recovered drain inherited the end of an earlier one

**Found by** an independent fault test of restores.

**How it showed.** A backup had a drain near its end. A later drain of the same address came back from the witnesses with that end, and was retired early.

**Cause.** A copy replaced the targets of a running drain, and kept its period.

**Fix.** A newer copy starts the period again, as it does for a drain that the backup lacks.

**Test.** `TestRecoveredDrainDoesNotInheritTheEndOfAnEarlierOne`.

**Cost.** A drain that was only redirected lasts up to one period longer.
