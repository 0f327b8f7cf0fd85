# Mail was submitted before the mailbox was read

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `run` sent its queue to a contact whom a sibling had blocked, to a removed member, and from a
removed device. `send` with several files left a new member and the timer out of all but the last.

**Cause:** Each command read for itself, and `run` started its steps in parallel with the first fetch. Timer
changes, edits and the first files were queued before the fetch.

**Fix:** The one function that submits the queue now reads first, unless its caller has; so do the uploads and
invitation answers of `run`. On an open connection, reading is a NOOP and a wait for the mail that preceded
its reply, because a connection is dead long before it fails. Otherwise the step logs in itself. Waiting for
the follower's reconnection was rejected: its backoff would delay mail by up to a minute. Amendments, timer
changes and the first file fetch before they are queued.

**Tests:** `TestQueueIsSubmittedOnlyAfterTheWaitingMailIsRead`, `TestRunOfARemovedDeviceSubmitsNothing`,
`TestTimerChangeReachesAMemberWhoseAdditionWaits`, `TestEveryFileOfASendUsesTheWaitingTimer`.

**Cost:** One round trip before each submission of `run`. A relay that has just begun to hang delays one
submission by the timeouts of the NOOP (2 s) and the login (5 s).
