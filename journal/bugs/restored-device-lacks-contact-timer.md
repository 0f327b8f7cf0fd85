# A restored device lacked the timer of a deleted contact

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Its messages to the contact never expired, while its sibling's did.

**Cause:** A timer outlasts `contact delete`, but its notice does not, and history had only the timers of groups.

**Fix:** History has the timer of each contact that was ever deleted, and the newer one wins.

**Tests:** `TestHistoryBringsTheTimerOfADeletedContact`.

**Cost:** About 100 bytes of history per deleted contact.
