# Two copies of a profile directory split the mail

**Found by:** A model's review of the documented limits. It is part of K56.

**Symptom:** Each copy silently missed the mail that the other had fetched first.

**Cause:** Both acknowledged under one device ID, so the relay deleted the mail, and neither knew of a sibling to ask.

**Fix:** A device stores mail before it acknowledges, so the relay's cursor for its ID never exceeds the greatest UID
that the profile has stored. `SELECT` now reports each device's cursor. A profile that finds a greater one takes a new
ID and unlinks the shared one. A copy that still exists finds its ID unlinked by a successor, links it again and starts a
comparison. If none exists, because the directory was rolled back, the account still has one device, and the relay
keeps mail for no other. The successor's ID starts with a hash of the shared ID and its relink count, which tells
this from `device remove`. Invite links stay valid on both.

**Rejected, without being built:**

- A new ID when the file's identity changes. It misses a cloned disk, and fires at each mount where inode numbers are unstable.
- Keeping the shared ID linked. After a rollback, the relay would keep all mail for 180 days.
- A new field in the account state for the reason of the unlink. An earlier release drops it when it merges, and the other copy would then stop as removed.

**Remaining:** Mail that one copy has fetched before both are linked exists only there, until both have synced. A copy that
is discarded after it became a device stays linked, and the warning names `device remove`. Stock and older relays report no cursors. An account with 16 devices splits no copy.

**Tests:** `TestCopiesOfAProfileBecomeSiblings`, `TestCopyGetsMailThatTheOriginalHasAcknowledged`,
`TestCopyGetsMailFromARunningOriginal` and `TestRolledBackProfileStaysOneDevice` fail without the relay's cursors.
`TestResetCursorIsNoSignOfACopy` guards against a false detection after a relay's rollback.

**Found in the review of this fix,** by an independent tester (a model): `restore` of a backup from before the split no longer removed the original,
which had a successor ID or a greater relink count. Its removal now raises that count by 65,536, and every device extends it to the successors since the backup
(`TestRestoreRemovesAnOriginalThatWasRolledBackSinceTheBackup`), [even if they became two devices](restore-removes-separate-copy.md).

`TestCopyGetsMailFromARunningOriginal` failed once under load. A reconciliation that had loaded the state before the split mailed it, and took the request for
served. The request now stays until the mailed state has the current devices. With random delays injected, 15 of 24 runs failed before, and 0 of 150 after.
`TestStateMailWithOutdatedDevicesKeepsTheRequest` shows it without a race.

That tester also showed [three regressions](copied-profile-regressions.md), whose fixes replace the above where they differ.

**Cost:** One more row read and one more response line per `SELECT`. One state mail and one comparison per copy.
