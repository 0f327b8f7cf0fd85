# `move` said "may go offline" while chat was unsent

**Found by** a newcomer's walk through the documents.

**Symptoms.** A message that was saved while the only relay was dead stayed on the device after `move`. With a linked device and a hung relay, `status` took 9 s instead of 5.
The event `AnnouncementChanged` reported `queued` while `status` said `saved`.

**Causes.** A change submitted no chat. `status` waited for the hung relay a second time, to read the account record. The event knew only the stage of the updates.

**Fix.** A change submits the waiting messages, and is `saved` if one remains. The read skips the relays that have just failed. The event uses the same list of outstanding work as `status`.

**Tests.** `TestMoveOffADeadRelaySubmitsTheWaitingMessages`, `TestStatusAsksNoFailedRelayForTheAccountRecord`, `TestMoveOffASuspendedAccountIsSaved`.

**Cost.** One read of the profile per change.
