# A restore revived a stopped drain, which retired the user's only address

**Found by** a model's reading, and then shown in virtual time: two devices remove each other's address, the merge keeps one that is draining, and its relay is restored
from a backup that has the drain. A month later chat was refused permanently, in four of four seeds that kept that address.

**Cause.** A device sent the request that stops a drain once per list version.

**Fix.** It sends it again when it notices a restore or a rollback. Checking at each login was rejected: it would also undo an operator's `relay forward`,
and fight a sibling that has another list with the same version.

**Test.** The schedule `restore-revives-stopped-drain`. **Cost.** One request per restore and address that may have drained.

## Without a device

The relay cannot know of the stop if no device connects before the drain ends, or if the operator or Delta Chat had stopped it. But it knows that it was restored.

**Fix.** A drain retires its address only in an epoch in which it was requested. Devices of every release repeat the request at the end of a drain, so the
address of a real mover is still retired, at their next `sync`.

**Test.** `TestRestoredDrainRetiresNoAddressUntilItIsRequestedAgain`.

**Cost.** After a restore, a drain that nobody requests again, such as that of a forgotten address, runs until the account is deleted, with one timer a day.
A restored relay has one more row per drain, in a new table. A disk that is rolled back without `relay restore` begins no epoch, and still depends on a device.
