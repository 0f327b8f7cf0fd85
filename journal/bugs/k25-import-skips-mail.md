# The final import skips mail that the first one missed

**Found by** an independent tester (a model), who followed `docs/switching.md` with real Dovecot and rsync, and lost up to 9 of 930 messages with exit status 0.

**Cause.** The import kept one UID per mailbox, and took everything below it for imported. A listing of a running relay misses files: rsync reads `dovecot-uidlist` after it has listed `new/`, and `readdir` skips a file that is renamed meanwhile.

**Fix.** The import records each file that it has copied, under the digest of its Maildir name, in the transaction of the message. A run copies every file without a record. Until the relay has run, a last step renumbers the entries to the source's UIDs, so the result depends only on the last source.

Stopping the cursor at the first UID without a file would not do: Dovecot keeps the lines of deleted mail, so it would stop in most mailboxes for ever, and a late message would get a new UID. Deleting and copying the mailbox from the gap on would make the final run, during which no relay serves, as slow as the first.

**Tests.** `TestFinalImportDoesNotDependOnEarlierOnes`, `TestImportAfterTheRelayHasRunAddsOnlyMissedMail`, and `TestImportContinuesOneOfStoreFormat3` on a store that dcdf494 wrote. The tester's load against real Dovecot now loses nothing: two runs with rsync (944 and 947 messages), and two with flag changes (3,200 each).

**Cost.** One small row per imported message, which stays. The cursor row has version 2. A mailbox that dcdf494 has imported is copied again, unless the relay has run. In that case the old UID still applies, since missed mail can no longer be told from mail that its owner has deleted.
