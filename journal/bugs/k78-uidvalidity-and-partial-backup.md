# A restore changes a UIDVALIDITY; a killed backup leaves keys behind

**Found by** two independent testers (models).

## UIDVALIDITY

An account that the backup lacked got another `UIDVALIDITY` if the relay had been restored over 30 days earlier, or if the backup was of store format 2.

**Cause.** After those 30 days a new mailbox started at UID 1 under a random value, which no later restore could know. Format 2 has no common value, so each conversion drew one.

**Fix.** The special case is gone: every new mailbox has the relay's value, and starts after all skips. That also serves an owner who returns after the 30 days. A store that has run with format 2 gets a constant.

**Tests.** `TestBackupFromBeforeAnUpgradeKeepsTheUIDValidityOfLaterAccounts`, and the end of `TestRestoreReusesNoUIDAndKeepsChatForErasedAccounts`, which used to require the special case.

**Cost.** On a relay that was ever restored, new mailboxes start at a high UID.

## Partial backups

SIGHUP ended `relay backup` without its clean-up, and left a partial file that starts with the private keys.

**Fix.** Handling one more signal would not cover SIGKILL. On Linux, `atomicfile` now writes an unnamed file, and links it once it is complete. For other systems and for file systems without `O_TMPFILE`, the next backup deletes such leftovers.

**Test.** `TestKilledWriterLeavesNoPartialFile`.

**Cost.** One more fsync per file.
