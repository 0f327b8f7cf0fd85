# A second restore lowers the UIDs

**Found by** an independent tester (a model). After a restore of an older backup, and then of a newer one, the next UID fell from 68,011 to 65,994, and real Delta Chat never showed that message.

**Cause.** The skip grows with the age of the backup. No backup knows of a restore that happened after it.

**Fix.** A restore records its skip outside the relay: beside the backup file, and beside the relay's directory. The next one adds its own skip to the greatest that it finds. That holds for any order of backups, and also for one backup that is restored twice within seconds.

**Rejected: a skip that depends only on the time of the restore.** It needs no memory, but must grow with the relay's age, and Delta Chat pays one round trip per 500 skipped UIDs. By calculation, one UID a second costs 63,000 round trips on a relay that is a year old. The present square root, applied to that age, costs 5,900, and then gains only 164 UIDs an hour. The mail that arrives right after a first restore can exceed that, so the order newer, then older, which works today, would break.

**What remains.** A second restore on another machine, from a copy of the backup without that file, has no way to learn of the first. The command says so if it can write neither file. `TestKnownIssueRestoreWithoutItsRecordLowersUIDs` shows it.

**Test.** `TestUIDsAscendAcrossRestoresOfDifferentBackups`.

**Cost.** Up to two small files.

**Why the rest stays open.** Without the file, a restore has only the backup and the time, whatever the number of restores before it, and those can have used any number of UIDs.
A new `UIDVALIDITY` is the standard answer, and makes Delta Chat skip all waiting mail after every restore.

Two restores from one backup at one time, on machines that share no file, have the same inputs, and so give the same UIDs. A fix therefore needs state outside both the machine and the backup, such as a record of the skip on another relay,
which the restore would have to reach first. That is a new protocol, and was not built.
