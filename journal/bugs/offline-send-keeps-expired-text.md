# Offline, `send` kept expired text, and snapshots copied it

**Found by** an independent test that searched the profile's files.

**Cause.** Expired messages were erased only after a mailbox had been read, and never before a link file or a backup.

**Fix.** Every refresh erases them, as do `device export` and `backup`.

**Test.** `TestSyncAndSendEraseExpiredTextFromEveryFile`.

**Cost.** One query per command.
