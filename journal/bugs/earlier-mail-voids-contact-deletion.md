# Earlier mail undid a contact's deletion on a sibling

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A phone that synced after the laptop's `contact delete` kept Bob and updated him, if it also fetched his deletion of a message, or the user's own group message.

**Cause:** Both count as a sighting at the fetch. A contact's deletion named no notices of deletion, incoming ones included, and names no own group messages.

**Fix:** It now erases and names incoming notices. A sibling's group message counts at its date, at most 30 days before its arrival, and undoes no later deletion.

**Tests:** `TestContactsDeletionOfAMessageUndoesNoLaterContactDeletion`, `TestOwnGroupMessageUndoesOnlyAnEarlierContactDeletion`.

**Cost:** One mail to the siblings when a group message undoes a deletion. If a slow device writes to a group within its clock's error after a deletion that it has not seen, the deletion wins.

**Found in the review of this fix,** by another tester (a model): a deleting device with a fast clock ignored a group message that a sibling had written after seeing the deletion.
That sibling now also sends the contact (`TestGroupMessageUndoesADeletionWithAFastClock`).
