# A fast clock hid a loss

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A sibling that was 30 minutes fast missed a restore of the recipient's relay. A sender that was an hour fast counted a message as forwarded to
an address that the recipient got only later.

**Cause:** Gaps and claims cross as ages, and so are on the device's clock. They were compared with the dates of a sibling's copy and of a relay list, which are not.

**Fix:** `/progress` states the relay's time. A sibling's attempt is compared with a confirmed loss on both clocks, and a claim is dated by the earlier one.
Either can only add a resend.

**Tests:** `TestSiblingWithAFastClockNoticesARestore`, `TestFastClockCountsNoForwardAtALaterAddress`.

**Cost:** The optional field `time`. A device that is ahead of its relay can repeat the chat of that much time before a clean shutdown; that was not measured.
