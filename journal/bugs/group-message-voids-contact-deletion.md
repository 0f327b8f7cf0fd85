# A late group message undid a contact's deletion

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A laptop read Bob's group message and deleted Bob. A phone that synced afterwards kept him, and sent him its new address.

**Cause:** A sighting is dated at the fetch, and a deletion discounted only those by one-to-one messages.

**Fix:** A deletion also names the contact's newest group message. A sibling whose sighting comes from that message discounts it. Comparing
the message's date with the deletion was rejected: a contact with a slow clock would get no updates although they wrote again.

**Test:** `TestOnlyALaterGroupMessageUndoesAContactDeletion`.

**Cost:** The optional field `last_in_groups`.
