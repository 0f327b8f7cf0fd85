# A message was reported as sent that no recipient could read

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a member's 2.2 MB Message-ID, or 32 large revoked subkeys, all recipients discarded the
user's group messages: `header exceeds 4194304 bytes`.

**Cause:** Neither a Message-ID nor a merged certificate had a bound, both are copied into the header, and the
sender never checked the reader's limits.

**Fix:** A Message-ID over 900 bytes becomes its digest wherever it is read or written, so references still
match. A certificate ignores signatures over 32 KiB and drops its largest subkeys past 256 KiB, so it always
parses again; dropping the oldest would drop the encryption key first. `Encrypt` runs the reader's header
check, counts the parts, and adds gossip only while it fits.

**Tests:** `TestEncryptWritesNothingThatDecryptRefuses`,
`TestLongMessageIDIsShortenedAndStillMatchesItsReferences`, `TestMergedCertificateStaysParsableAndUsable`.

**Cost:** If a group's certificates exceed the 4 MiB header, the largest are not gossiped.
