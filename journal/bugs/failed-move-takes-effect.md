# A move that fails on a full disk can take effect

**Found by** `scenarios/faults`, seed 2027010901. `move` returned "database or disk is full", and the contacts got the new address. **Not fixed,** and no fix was tried.

**Cause.** A change goes to the account record before the profile, so that a sibling announces it if the device never runs again. The device later merges that record.
Repeating the command changes nothing further.

**Test.** `TestKnownIssueMoveThatFailsToSaveTakesEffect`.
