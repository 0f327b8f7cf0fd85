# An unreadable message blocked its mailbox

**Found by** an independent tester (a model), after [read errors stopped giving up data](read-error-gave-up-intact-data.md). Every `FETCH` failed at that message until `accept-damage`.

**Cause.** Clients fetch in the order of UIDs. A notice in its place, or a gap, would make them pass that UID for good.

**Fix.** The entry moves to a quarantine table with its body, and the `FETCH` continues as after an expunge. A background read with a backoff appends it again under a new UID, as itself or, after `accept-damage`, as a notice.
A drain then forwards it. Meanwhile it counts as unfetched, and `relay minimize` copies it or fails. The postmaster's mailbox uses the same path.
Only moving it to the end of the mailbox was rejected: Delta Chat first fetches all new headers in one command, which would still fail.

**Tests.** `TestUnreadableMessageBlocksNoMailAndReturns`, `TestQuarantinedSliceReturnsOnceUnlessItsAccountIsDeleted`, and `TestAppsGetLaterMailAndThenTheUnreadableMessage` with real Delta Chat.

**Cost.** One transient error delays a message by a second, behind later ones, and without a push notification. A device that already had it downloads it again.
