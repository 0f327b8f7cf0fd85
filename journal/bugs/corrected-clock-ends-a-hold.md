# A corrected clock ended a hold when the holder crashed

**Found by** a fresh seed in virtual time.

**Symptom.** A device released an update through its former relay two minutes into the hold. The burst's next change cost a second set.

**Cause.** Its clock had been 400 days ahead, and was then set right. The device still applied its old correction, so it dated the hold that the holder listed 400 days back.
When the holder crashed, it measured the clock again, but moved the end of the hold along only for a version that no holder had confirmed.

**Fix.** The end moves with every greater correction. With 20 values of the scheduler's seed, the schedule failed 20 times before, and never after.

**Cost.** A device whose clock was set back while it was off, and whose holder has died, can wait out the last listed hold once more.

**Test.** `clock-corrected-before-the-holder-crashes.txt`.
