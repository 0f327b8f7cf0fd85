# Offline, `send` kept expired text, and snapshots copied it

**Found by** an independent test that searched the profile's files.

**Cause.** Expired messages were erased only after a mailbox had been read, and never before a link file or a backup.

**Fix.** `send` erases them also while offline, as do `device export` and `backup`.

**Test.** `TestSyncAndSendEraseExpiredTextFromEveryFile`.

**Regression of the fix.** An independent test with a clock that had jumped forward found that `backup`, `device export`, and a `send` whose first login timed out erased unexpired messages, although the relay could have told the time. Now the erasure checks the clock first if anything has expired, a refresh erases only if it has read a mailbox, and an offline `send` erases after its last attempt. See `TestNoCommandErasesByAClockThatHasJumped`.

**Cost.** One query per command. With an expired message, a relay that does not answer delays these commands by up to 5 s.
