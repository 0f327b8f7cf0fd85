# K63: a user's own change raised "someone else has your key"

**Found by** an independent tester (a model), in `sync` on a linked device. 26255ff had fixed it for a second process on one profile.

**Cause.** Every list that the profile adopted got that warning.

**Fix.** With another linked device, the warning says that one of the user's devices made the change, and points to `device list`.
Naming the device needs a new field in each change, and would prove nothing, because all devices have the same key.

**Test.** `TestStolenKeyIsSuspectedOnlyWithoutAnotherDevice`, which covers a new function; the tester's run on real processes
failed before and passes now. **Cost.** None.
