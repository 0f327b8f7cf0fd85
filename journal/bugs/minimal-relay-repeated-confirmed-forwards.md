# After one refused forward, a minimal relay forwarded the whole mailbox again

**Found by** an independent test with a stock relay as the target, which stored 10 messages instead of 5.

**Cause.** The backlog that a minimal relay finishes started at the first message after any refusal, and relied on the target to drop repeats.

**Fix.** Up to the last settled message, that backlog has only the refused mail, as an ordinary retry does.

**Test.** `TestEndedDrainRepeatsOnlyRefusedAndPendingMail`.

**Cost.** None.
