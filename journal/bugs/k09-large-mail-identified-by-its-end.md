# A large mail was dropped if its end equalled that of another

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Of two 400 kB mails with one disclaimer, the second never appeared. A group member could suppress
another's file by copying its last 2 KiB into an own mail.

**Cause:** To download a mail once for several addresses, the client identified mail over 256 KiB by its last
2 KiB, which no signature covers.

**Fix:** The shortcut is removed: a device acknowledges only what it has read whole. Adding the size or the
Message-ID does not help, since a member can copy both. Nor does requiring the end to lie in the ciphertext,
since a member knows the session key. A digest from the relay would be sound, but needs a protocol extension
that stock relays lack.

**Test:** `TestLargeMailsWithEqualEndsAreBothStored`. The two tests that required a skipped download now
require whole downloads and one stored message.

**Cost:** A large mail is downloaded once per mailbox that has it, as small mail always was.
