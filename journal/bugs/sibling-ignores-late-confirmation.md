# A returning sibling stayed `saved` after a finished drain

**Found by** an independent test of the fixes of drains, against 013c8072.

**Symptom.** The old relay had closed. A sibling that returned after 33 days said that it had not been told to forward, even after the mover had synced.

**Cause.** The sibling marked the drain as unstarted once, and ignored a confirmation that it learned later.

**Fix.** A merged confirmation clears the mark. It arrives with the mover's next write of the account record, usually the summary of the release. Until then the sibling cannot know, and reports `saved`. Putting confirmations into the digest did not help a mover that goes offline at once: `move` would need a second write.

**Test.** `TestSiblingLearnsLateThatTheDrainWasConfirmed`.

**Cost.** None.
