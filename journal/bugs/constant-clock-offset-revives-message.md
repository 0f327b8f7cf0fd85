# A constantly fast clock revived an expired message

**Found by:** An independent tester (a model), on real processes.

**Symptom:** On a device that was 5 minutes fast, a message that had expired offline was shown again and sent.

**Cause:** The fix of [K13](k13-wrong-clock-erases-messages.md) compared the first measured offset with 0, and took the difference for a step.

**Fix:** The first measurement shows no step. Rows that were stored while the clock read earlier than before still restart their timers.

**Test:** `TestConstantClockOffsetRevivesNoMessage`.

**Cost:** A clock that jumps ahead before the profile has ever been online with a timer expires messages early, as in dcdf494.
