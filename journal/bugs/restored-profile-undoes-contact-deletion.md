# A restored profile sent the hidden address to a deleted contact

**Found by** an independent fault test of restores, on real processes.

**Symptom.** After a backup, `contact delete`, `move --retire-locator`, a restore and `address add`, the deleted contact had both addresses.

**Cause.** A deletion in the account record applied only while an older device could confirm it. Otherwise the contact stayed listed, and
so had to get updates.

**Fix.** It always applies. Without an older device, the address book adopts it as it does a block. The chat from the backup stays,
because a restore must erase nothing that the user may have restored it for.

**Tests.** `TestRestoredProfileDoesNotUpdateAContactWhoWasDeletedSince`. `TestDeletionInTheAccountRecordEndsOnlyWithAMessage` had required the opposite.

**Cost.** A restore no longer undoes a deletion. A message or an import does.
