# A sibling's history undid `contact delete`

**Found by:** An independent tester (a model), in the review of the fix of [K13](k13-wrong-clock-erases-messages.md). No release had the bug.

**Symptom:** A device that lacked part of a chat, as just after a restore, deleted the contact. A sibling kept that
part and sent it back, and the contact was listed again.

**Cause:** Siblings erase exactly the messages that the deleting device names, and it cannot name what it lacks.

**Fix:** The deleting device decides, because it alone knows how a message has reached it. Later messages come through
a mailbox. One that comes only as history, and was written and stored before the deletion, is added to the deletion, which
is then mailed again. Siblings still erase only what is named.

A relay can also lose a later message, which then comes as history too. So the times act as a veto: the author's date, and
the sibling's `stored_at` plus its lag behind the relay, must both precede the deletion. That is dated by the earlier of the
device's clock and the arrival of its mail. An unsent message is never erased.

**Rejected, without being built:** Letting the sibling mark the messages that it had when the deletion arrived misses
history that is already in the mailbox. Ordering by mailbox position needs a position in every row, and a relay's rollback reuses UIDs.

**Remaining:** Mail that waits unfetched at the deletion counts as new. A later message is erased if the deleting device
gets it only as history, and a clock error that no relay reveals also dates it before the deletion; a sibling's lag of under a minute counts as none.

**Tests:** `TestContactDeletionCoversMessagesThatTheDeviceLacked`, at each step of the comparison.
`TestContactDeletionKeepsALaterMessageThatArrivesAsHistory` guards the other side.

**Cost:** The optional field `stored_at` in history, one row per deleted contact, and one more mail to the siblings if the deletion grows.
