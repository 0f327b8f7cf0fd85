# A forward to a dead relay counted as reached

**Found by** an independent tester (a model), on real processes. A closing relay forwarded an update to a relay that then died, and `status` still counted the contact as reached.

**Cause.** Only the gaps of the target were checked.

**Fix.** While all current relays of that contact are dead, the contact is pending and is looked up. Nothing is reopened, because the relay may return with its mail.

**Tests.** `TestForwardToADeadRelayIsPending`, `TestForwardCountsAsReachedOnceItsTargetReturns`.

## With `run`

A second tester (a model) showed that `run` never repeated such an update if the contact moved after day 30. The move caused one request, which only started the probe of the former target, and nothing polls after day 30.
A device now asks again every 10 minutes until each former target is known to run or to be dead (`TestRunningDeviceAsksAgainAboutTheFormerTargetOfAForward`). That usually costs one or two requests.

**Open.** A device does not keep which former relay was the target, so a loss at any of them repeats the update (`TestKnownIssueRestoreOfAnEarlierRelayRepeatsAForwardedUpdate`).

A pass in which no relay of the account answers makes a decided target undecided, so `run` polls until one returns (`TestKnownIssueOutageOfAllOwnRelaysRestartsThePollingForAForward`).
Keeping the previous state was rejected: if the first pass after the contact's move fails, nothing might ask again.
