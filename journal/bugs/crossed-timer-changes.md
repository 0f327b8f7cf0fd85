# Crossed timer changes never converged

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After two changes in one second, or two that crossed on the way to a slow clock, the users kept different timers although both wrote.

**Cause:** Such notices apply in their order of arrival. The header of a later message would repair that, but it was ignored if the chat had any notice
of that date, even the one that it repeated.

**Fix:** Only a notice of a different timer outranks the header: by its date or, for the newest one, by the messages that it references.

**Test:** `TestMessageSettlesCrossedTimerChanges`.

**Cost:** The devices still differ until one with the newer timer writes.
