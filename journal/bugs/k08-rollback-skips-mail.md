# After a disk rollback, a device acknowledged mail unread

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A device whose cursor was at a large duplicate missed its relay's rollback, and acknowledged the
new message that had taken that UID.

**Cause:** A message that was not downloaded left an empty digest in the cursor, and an empty digest matched
any message. Oversized and damaged messages did the same.

**Fix:** Every cursor has the digest of its message's first KiB, which is fetched separately for an unusable
message. An empty digest matches only a message that is still unreadable. The digest now includes the arrival
time, because a lost message that is sent again can take its old UID behind a different one. Digests of
earlier releases are compared without it.

**Test:** `TestCursorMatchesOnlyItsOwnMessage`.

**Cost:** One request per unusable message. An upgraded profile with an empty digest rereads its mailbox once
if that message is still there.

**Found in the review of this fix,** by another tester (a model): `run` repeated an acknowledgement over HTTPS
when its IMAP connection had died unnoticed, and so reached the rolled-back relay without a check. An
acknowledgement now uses the connection that checked the cursor, or fails
(`TestAcknowledgementUsesOnlyTheConnectionThatCheckedTheCursor`). A relay without the IMAP extension still
gets it over HTTPS.
