# The lookups after a restore counted as done during an outage

**Found by** an independent fault test of restores, on real processes.

**Symptom.** The first `sync` after a restore met an outage of a contact's record relays. The profile kept that contact's former address for good.

**Cause.** One flag requested the lookups of all contacts, and was cleared whatever the answers. The lookups after a damage notice shared it.

**Fix.** A contact about whom most record relays have not answered stays requested, and is looked up with the backoff of an unreached one.

**Test.** `TestLookupAfterARestoreIsRepeatedUntilTheRecordRelaysAnswer`. **Cost.** A contact whose record relays are gone is looked up daily.
