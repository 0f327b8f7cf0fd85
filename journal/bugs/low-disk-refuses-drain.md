# A low disk refused the drain of a mailbox with mail

**Found by** an independent tester (a model), by reading.

**Cause.** The request also queues the first batch of the backlog, and failed with it.

**Fix.** Below the reserve, the drain starts and its backlog waits, as for a rate limit.

**Test.** `TestDrainWithABacklogStartsOnALowDisk`. **Cost.** Each such drain tries again every 20 s.
