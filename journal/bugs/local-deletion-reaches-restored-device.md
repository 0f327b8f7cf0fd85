# A restored device missed a message that one sibling had deleted locally

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The laptop deleted a contact's message, which affects that device alone. A restored phone never got it, although the tablet had it.

**Cause:** History sent every tombstone as final, and the first answer won.

**Fix:** The tombstone of a local deletion is marked, and travels as a placeholder. The message replaces a placeholder, from history or, if it has no timer,
from a mailbox. A digest lists its placeholders, and a sibling sends what it has for them. A deletion by the author or of the contact makes both kinds final.

**Rejected:** Leaving such tombstones out of history. If no sibling has the message, the digests then differ for ever, and whole inventories cross daily.

**Tests:** `TestLocalDeletionDoesNotReachARestoredDevice`; `TestHistoryRevivesNoPlaceholderThatWasDeletedEverywhere` guards the opposite.

**Limit:** The tombstones of an earlier release have no mark, and stay final.

**Cost:** One digest after new placeholders. A device with placeholders sends its own daily digest, with 8 bytes for each. One more indexed statement per received message.
