# `status` said `queued` for contacts that had changed during its requests

**Found by** the fault scenario, seed 2027010901. `run` learned a contact's new address while `status` waited for a relay. The user went offline on `queued`, and that contact's update was 10 days late.

**Cause.** `GetProgress` read the contacts before its requests. A change already read them again afterwards.

**Fix.** So does `status`, once all its requests have ended (`TestStatusCountsAContactThatIsStoredDuringItsRequests`, `TestStatusCountsAContactThatIsStoredDuringItsInspection`). **Cost.** It reads and tags the contacts twice.
