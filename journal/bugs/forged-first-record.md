# A first record with a wrong signature was confirmed

**Found by** an independent tester (a model) in 26255ff, before any release had the change.

**How it showed.** The write succeeded, a read returned nothing, and a read with its `known_sequence` returned `unchanged`.

**Cause.** To save CPU time, a first record was verified only when it decided something, and the `unchanged` answer was not among those cases.

**Fix.** Every write is verified before its transaction, as in dcdf494. Adding the missing case would have kept a success reply for a
write without effect. The cache of verified signatures and row version 2 are gone.

**Test.** `TestForgedFirstRecordIsRefused`.

**Cost.** One signature check for each write again; not measured.

**Replaced** by one check on the relay of the device; see [move-requests.md](../move-requests.md#signatures).
