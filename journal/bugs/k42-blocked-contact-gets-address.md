# A blocked or deleted contact got the new address

**Found by** independent testers (models) and the soak.

**Cause.** A sibling could know a list without the block that preceded it. `contact block` and `contact delete` did not reach the holders, a key
request was repeated to a blocked inviter, and a retired locator could name an address that stayed.

**Fix.** Blocks travel in the account record, with the change. The commands tell the holders, and the state is `saved` until they have the exclusion.
A locator is not retired while it names a remaining address.

**Tests.** `TestSiblingSendsNoUpdateToABlockedContact`, `TestChangeIsSavedUntilTheHolderHasABlock`,
`TestContactDeletedDuringTheHoldGetsNoUpdateUntilImportedAgain`, `TestKeyRequestIsNotRepeatedToABlockedInviter`,
`TestLocatorIsNotRetiredWithAnAddressThatItNames`.

**Cost.** An optional field in the account state. The three commands use the network: with a paused relay they took 3 to 20 s.
