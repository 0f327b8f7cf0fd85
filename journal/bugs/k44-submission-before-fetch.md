# Mail was submitted before the mailbox was read

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `run` sent its queue to a contact whom a sibling had blocked, to a removed member, and from a
removed device. `send` with several files left a new member and the timer out of all but the last.

**Cause:** Each command read for itself, and `run` started its steps in parallel with the first fetch. Timer
changes, edits and the first files were queued before the fetch.

**Fix:** The one function that submits the queue now reads first, unless its caller has; so do the uploads and
invitation answers of `run`. On an open connection, reading is a NOOP and a wait for the mail that preceded
its reply, because a connection is dead long before it fails. Otherwise the step logs in itself. Amendments, timer
changes and the first file fetch before they are queued.

**Tests:** `TestQueueIsSubmittedOnlyAfterTheWaitingMailIsRead`, `TestRunOfARemovedDeviceSubmitsNothing`,
`TestTimerChangeReachesAMemberWhoseAdditionWaits`, `TestEveryFileOfASendUsesTheWaitingTimer`.

**First attempt:** It submitted after a failed read, so a submission that began offline went out unread when the
network returned (`TestRunReadsBeforeItSubmitsAfterAChangeOfNetwork`). Now `run` first needs a connection to a
submission port, and then reads again; an outage of IMAP alone still stops no mail. It also waited for every
mailbox, which raised the time to chat between two movers off a silent relay from 6 to 7 s to 12 to 15 s in
virtual time (`TwoMovers` in `test/ledger`). With 1 s for the rest once a current mailbox is read, it is 6 to 7 s again.

**Remaining:** `send` and `sync` still submit after a read that has failed or timed out, and so do uploads.

**Cost:** One round trip before each submission of `run`, and 1 s while another of the user's relays hangs.

**Found in the review of this fix,** by another tester (a model): `run` read its backlog on a second
connection and under the submit lock, so on a slow link it downloaded a file twice and blocked `send`. It now
ends the follower's backoff and waits for that connection, before it takes the lock
(`TestRunReadsItsBacklogOnOneConnectionBeforeItSubmits`). What only `run` submits, as in `chat`, still waits
for the backlog, for up to 10 minutes.
