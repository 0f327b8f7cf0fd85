# A fast clock hid a loss

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A sibling that was 30 minutes fast missed a restore of the recipient's relay. A sender that was an hour fast counted a message as forwarded to
an address that the recipient got only later.

**Cause:** Gaps and claims cross as ages, and so are on the device's clock. They were compared with the dates of a sibling's copy and of a relay list, which are not.

**Fix:** `/progress` states the relay's time. A sibling's attempt is compared with a confirmed loss on both clocks, and the dates of lists are converted to the device's.
Dating the claim by the relay's clock was tried first: another tester (a model) counted 12 of 12 resends after a clean shutdown.

That tester also counted resends without a loss under a slow relay and a slow sibling. A list that arrived before its date now reduces the conversion
(`TestSlowRelayClockRepeatsNothingAfterACleanShutdown`), and while the own relay works, an unconfirmed gap must contain an attempt on its clock too (`TestSlowSiblingRepeatsNoLocalChatAfterAnOutage`).

**Tests:** `TestSiblingWithAFastClockNoticesARestore`, `TestFastClockCountsNoForwardAtALaterAddress`.

**Cost:** The optional field `time`. A fast device repeats 0 messages after a clean shutdown, as before (`TestFastClockRepeatsNothingAfterACleanShutdown`).
