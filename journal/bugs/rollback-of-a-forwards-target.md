# A forward stayed lost after a disk rollback of its target

**Found by** an independent tester (a model), on real processes. A closing relay forwarded an update and closed, and the contact's new relay returned to a snapshot. The contact counted as reached.

**Cause.** Only a gap that is a confirmed loss counted, and the only relay whose mark could confirm it had closed.

**Fix.** Any gap counts if it has the whole period from the update's due time, or the contact's move, to the closed relay's last statement that it had forwarded everything.

**Test.** `TestForwardIsRepeatedAfterARollbackOfItsTargetButNotAfterARestart`.

**Cost.** A harmless outage of the target repeats the update if it starts after the forward but before the device learns of the move, and outlasts the closing relay.

**Open.** A snapshot from between the start of that period and the forward's arrival still hides the loss (`TestKnownIssueRollbackToJustBeforeAForwardLosesIt`). It looks like a restart that followed the arrival.

**A former target.** Another tester (a model) showed the same loss if the contact leaves the target after day 30. Its period starts at the due time (`TestRollbackOfAFormerTargetLosesAForward`).
An earlier relay of the contact that was down for that whole period then causes one needless update.

**Open.** A third tester (a model) showed that update on real processes, on day 31 (`TestKnownIssueOutageOfAnEarlierRelayRepeatsAForward`).
Every other former relay of the contact counts as a possible target of the forward. No fix was tried.
