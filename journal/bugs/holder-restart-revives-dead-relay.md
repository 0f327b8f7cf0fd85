# A holder's restart makes a contact on a dead relay count as reached

**Found by** an independent tester (a model) on real processes. `status` is wrong for 10 minutes. **Not fixed.**

**Cause.** A holder keeps the start of an outage in memory, and the device takes its latest listing as it is.

**Tried.** The device kept a relay dead while consecutive listings had it as down. The tester's script still failed. We infer that the first
listing after the restart has no outage at all, which the device cannot tell from a recovery. The relay would have to store the start.

**Test.** `TestKnownIssueRestartOfAHolderHidesADeadRelay`.
