# Expired or deleted text was shown again, or stayed in a file

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A restored profile showed a message that had expired everywhere. `run` printed expired history.
Deleted text stayed in the write-ahead log beside a `run`, and a killed `backup` left an unencrypted snapshot.

**Cause:** A relay keeps acknowledged mail during a drain or for an idle sibling, and a restored device took it
for new. The need to truncate the log was a flag in the deleting process. Only a deferred call removed the
snapshot.

**Fix:** `SELECT` reports the greatest UID that any device has acknowledged. For such mail from before its own
creation, a device counts the timer from the arrival, and skips what has expired. Expired history causes no
event. The need to truncate is a row of the profile, which any `sync` or `run` serves. The same step removes
snapshots that no process holds the lock for; a symbolic link in the profile leads to that of a `device export`.

**Rejected:** Counting from the arrival for all mail of a restored device would erase messages that a lost phone
had never fetched.

**Remaining:** Stock relays and relays of an earlier release report no acknowledgements, so mail from them gets
a new timer.

**Tests:** `TestRestoredProfileRestartsNoTimer`, `TestExpiredHistoryCausesNoEvent`,
`TestTextThatAnotherProcessDeletesLeavesEveryFile`.

**Cost:** One more row read per `SELECT`, and version 4 of a mailbox's device row. One more commit after a
deletion.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ: A
linked device skipped a message that had waited past its timer, so only a restored profile backdates now
(`TestLinkedDeviceShowsAMessageThatWaitedPastItsTimer`). It leaves a tombstone, which erases the message's
edits (`TestRestoredProfileKeepsNoEditOfAnExpiredMessage`). It still skips such a message if a sibling fetches
it between the restore and the first `sync`.

**Open on stock relays:** `TestKnownIssueRestoreRestartsTimersOnAStockRelay`, against Postfix and Dovecot.
