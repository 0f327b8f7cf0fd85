# A contact with an old vCard got no update

**Found by** an independent walk through the documents as a newcomer.

**Symptom.** After the import of a card with `REV:2019-03-01T10:00:00Z`, `move --wait` said that every contact had the update. 5,000 cards
without `REV` displaced a friend with messages.

**Cause.** A card counted as seen at its `REV`, or else now.

**Fix.** It counts as seen at its import, and ranks by its `REV`; see [the design](../address-eligibility.md). The upgrade dates the import
of an old card at the creation of the account. The tests that used an old card for a stale contact now backdate its import.

**Tests.** `TestImportCountsAsSeenAndRanksByRevision`, `TestUndatedCardsDisplaceNoContactWithMessages`.

**Cost.** Updates to imported contacts who have long left.
