# Delta Chat ignored a departure in the second of an addition

**Found by** an independent test with Delta Chat core.

**Cause.** It dates its entry of a sender by their message, in seconds, needs a later timestamp for a removal, and lowers one from the future to its own clock.

**Fix.** A departure waits until the user's last message to the group is a second old.

**Test.** `TestDepartureIsDatedAfterTheUsersLastMessage`.

**Cost.** Up to 1 s in `group leave`.
