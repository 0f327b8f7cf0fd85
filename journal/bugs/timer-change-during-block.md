# A timer change during a block was lost

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A Delta Chat contact changed the timer while blocked. After the unblocking, the reply to their next message reset it. No release had the bug.

**Cause:** Since [K50](k50-timer-missed.md), an ordinary message changes the timer only if its parent is unknown, and the tombstone of the discarded notice counted as known.

**Fix:** In a one-to-one chat, a message sets the timer if a block has discarded a notice since the last change.
The first version took any discarded message, so a contact who had missed the timer turned it off (another tester, a model; `TestMessageAfterAnUnblockRevertsNoTimer`). Applying the discarded notice, as in
groups, was rejected: a blocked contact would turn the timer off without any message being shown.

**Test:** `TestMessageAfterAnUnblockRevealsTheTimer`. `TestMessageWithAnotherTimerDoesNotReadTheWholeChat` counts rows: with a scan of the chat, message 100 reads 102.

**Cost:** One row per such contact. Searching the chat for the tombstone instead took that tester 71 s for 4,000 messages, against 3.8 s before.
