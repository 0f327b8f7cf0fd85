# A superseded edit won in Delta Chat

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A phone edited a message offline, and a laptop edited it later. Delta Chat ended with the phone's text. Reactions did the same.

**Cause:** Delta Chat applies amendments in their order of arrival, and the phone submitted one that it knew to be replaced.

**Fix:** An own edit or reaction has no recipients once its target has a later one. That also stops its resends.

**Test:** `TestSupersededAmendmentIsNotSent`.

**Cost:** One more query per review of an amendment.
