# An unreadable message blocked its mailbox

**Found by** an independent tester (a model), after [read errors stopped giving up data](read-error-gave-up-intact-data.md). Every `FETCH` failed at that message until `accept-damage`.

**Cause.** Clients fetch in the order of UIDs. A notice in its place, or a gap, would make them pass that UID for good.

**Fix.** The entry moves to a quarantine table with its body, and the `FETCH` continues as after an expunge. A background read with a backoff appends it again under a new UID, as itself or, after `accept-damage`, as a notice.
A drain then forwards it. Meanwhile it counts as unfetched, and `relay minimize` copies it or fails. The postmaster's mailbox uses the same path.
Only moving it to the end of the mailbox was rejected: Delta Chat first fetches all new headers in one command, which would still fail.

**Tests.** `TestUnreadableMessageBlocksNoMailAndReturns`, `TestQuarantinedSliceReturnsOnceUnlessItsAccountIsDeleted`, and `TestAppsGetLaterMailAndThenTheUnreadableMessage` with real Delta Chat.

**Cost.** One transient error delays a message by a second, behind later ones, and without a push notification. A device that already had it downloads it again.

## Regression: the last fetch of a former address

**Found by** an independent tester (a model). A transient error during a device's last fetch after a drain lost the message: the `FETCH` succeeded without it, and the device forgot the mailbox.

**Fix.** `SELECT` reports quarantined mail. After its last fetch, a device selects again, and keeps the mailbox if there is any, or a new UID.
For earlier clients, the `FETCH` that quarantines mail of a retired address fails. Failing every later one was rejected: after 50 failures, a device would give up the readable mail too.

**Test.** `TestLastFetchWaitsForAQuarantinedMessage`. **Cost.** One round trip per device and drain. A client of `dcdf494` or earlier still misses the message if the error outlasts its next fetch (`TestKnownIssueSecondFetchOfARetiredAddressOmitsQuarantinedMail`). Only a failure keeps such a client from forgetting the address, and a failed `SELECT` would withhold the readable mail too.
