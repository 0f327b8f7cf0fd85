# A deleted contact who wrote again got no update from a sibling

**Found by:** An independent tester (a model), on real processes. No release had the bug.

**Symptom:** One device deleted a contact, moved and stayed off. The contact wrote to the old address. The other device
showed the message, sent no update, and reported `served`.

**Cause:** Deleted contacts are in the holders' skip set. A device that had not seen the exclusion took it for a sibling's block.

**Fix:** A deleted contact who has returned counts as unblocked, which removes them from the skip set.

**Test:** `TestSiblingSendsTheUpdateToADeletedContactWhoWrites`.

**Cost:** As after an unblocking, the skip set alone no longer tells a sibling that this contact was blocked or deleted again.
