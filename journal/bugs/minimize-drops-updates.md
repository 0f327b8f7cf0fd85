# `relay minimize` dropped unfetched updates, which stayed counted as reached

**Found by** two independent testers (models). A user who returned to the minimal relay kept a contact's old address, while the contact's `status` said `served`.

**Cause.** The minimal relay has the original's marks, so no mover sees a loss, but it had only the chat.

**Fix.** It keeps updates by the same rule as chat. Leaving out the marks of the update stream was rejected: every mover of the last 30 days would repeat every update, and earlier ones none.

**Test.** `TestMinimalRelayKeepsUnfetchedUpdates`.

**Cost.** Each update is stored whole. A mailbox without linked devices records no fetch of an update, so it keeps all that have no flag.
