# An address that was added and removed returned a fetched update

**Found by** 1 of 8,000 fresh seeds in virtual time, without any fault.

**Symptom.** A user moved from A to B, added C, and removed C again. Their mailbox on B stored an update a second time.

**Cause.** A's drain gave its whole mailbox to the new target C, and C's drain passed that on to B. B keeps no row for an update that has come by a drain with one
target, and compares a later copy only with the mail that it still has. The devices had fetched the first copy, so B had deleted it.

**Fix.** A drain's backlog leaves out the updates that every linked device has acknowledged, as its retries already did. With 20 values of the scheduler's seed, the schedule
failed 19 times before, and never after. It can still repeat if the devices have acknowledged the copy on B but not the one on A.

**Rejected.** A row for every forward costs the surge's relays a write per update. Dropping a forward whose ID is in the fetched index lets a former relay, which knows the ID,
suppress another's copy.

**Test.** `added-address-returns-a-fetched-update.txt`.
