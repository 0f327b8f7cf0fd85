# On a low disk, a drain forwarded no stored mail

**Found by** an independent fault test, with 200 MiB free.

**Cause.** The backlog needed the whole reserve to be free, although a forward only refers to the stored message. The existing test freed the disk before it checked.

**Fix.** The backlog may use half of the reserve.

**Test.** `TestDrainWithABacklogForwardsItOnALowDisk`.
