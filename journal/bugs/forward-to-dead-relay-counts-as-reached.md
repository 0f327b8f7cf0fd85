# A forward to a dead relay counted as reached

**Found by** an independent tester (a model), on real processes. A closing relay forwarded an update to a relay that then died, and `status` still counted the contact as reached.

**Cause.** Only the gaps of the target were checked.

**Fix.** While all current relays of that contact are dead, the contact is pending and is looked up. Nothing is reopened, because the relay may return with its mail.

**Tests.** `TestForwardToADeadRelayIsPending`, `TestForwardCountsAsReachedOnceItsTargetReturns`.
