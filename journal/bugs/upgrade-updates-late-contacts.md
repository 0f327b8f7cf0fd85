# An upgrade sent an old update to contacts who were added after its expiry

**Found by** an independent upgrade test on profiles of the previous release.

**Symptom.** The first `sync` after the upgrade sent the update of a move of over 30 days ago to each contact added since.

**Cause.** A device counts its contacts when it first sees that the uploads have expired. The previous release stored no such count, so the upgrade counted all.

**Fix.** The migration stores the count that the previous release used, if the device saw a holder have the update and reached a relay after the expiry.

**Test.** `TestUpgradeKeepsContactsOutOfAnExpiredUpdate`.

**Cost.** A device that never saw a holder have the update still sends it once to those contacts, because it may owe it to them.
