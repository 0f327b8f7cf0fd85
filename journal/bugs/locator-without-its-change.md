# A crash left a locator whose address no device knew

**Found by** `scenarios/faults`, seed 2027011008: a contact's update stayed in a mailbox for ten days. 901af14 has it too.

**Cause.** `commitChange` sends the new locator in the same request as the account record, and stores the change in the profile afterwards. The locator's write has no condition,
but the account record's is a compare-and-swap, which fails if a sibling has just written it. If the device dies before the second attempt, the locator names the new address,
and no copy that the devices read has the change or the password. The locator's version is higher than the sibling's, so a contact who looks it up ignores the sibling's update,
and writes to a mailbox that nobody fetches. In the seed, the devices found the change after ten days, when they replaced a dead record relay with one that the change had named.

**Fix.** The locator no longer travels with the account record. The pass that follows the save writes it, as it already did after a failed write.

**Test.** `crash-leaves-a-locator-without-its-change.txt`, which lost a chat message.

**Cost.** One more request and one more commit per change on each record relay; not measured.

After a crash between the save and that write, contacts find the user only once a device returns.

**Replaced** by a conditional write and a stored proposal, which cost neither; see [move-requests.md](../move-requests.md#the-locator).

**A regression,** found by an independent tester (a model), who also showed the original loss on real processes. The later write honoured a backoff from before the change, of up to a day,
so two users who left a dead relay did not find each other. The pass after a change is now forced (`TestMoveWritesTheLocatorDespiteABackoff`).

**Open,** found by the same tester, and also in `dcdf494`; no fix was tried. A relay that is isolated for a week makes all record relays count as dead. They are replaced, and get no later
locator, although contacts know only them (`TestKnownIssueRecordRelaysOfAnIsolatedRelayGetNoLaterLocator`).

A further tester (a model) showed that `run` still applies the backoff of the former list: after a crash of `move`, and after a forced write that fails, which also restarts the delay
(`TestKnownIssueNewListWaitsForTheBackoffOfTheFormerOne`). `dcdf494` passes both scripts. A new version should restart the backoff, as it does for drains; that was not tried.
