# `status` said `served` while a locator or a block still needed the device

**Found by** an independent fault test of moves.

**Symptoms.** After the hold, `status` and `move --wait` said `served` although no record relay had the new addresses. And a block that was made
while the holder had been down for over 5 minutes was published nowhere, so the returning holder updated the blocked contact.

**Causes.** Unstarted drains and a missing locator lowered only `queued` to `saved`, and `--wait` repeated only the drains. A silent holder's
recipients stopped counting as held once the device no longer relied on it, although it could still send.

**Fix.** `listOutstandingWork` decides `saved` in every stage, and `move`, `--wait` and `status` retry its entries. `--wait` returns with `saved`
if only a former relay remains, which may never answer. A silent holder counts until another relay has published the skip, for as long as its upload lives.

**Tests.** `TestChangeIsSavedInEveryStageUntilARecordRelayHasItsLocator`, `TestBlockDuringALongOutageOfTheHolderStopsTheUpdate`.

**Cost.** One upload without recipients for such a block.
