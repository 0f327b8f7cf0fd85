# Users' file transfers stopped the updates between relays

**Found by** an independent load test. While 200 users of a relay with 512 MiB sent files, a stream of updates fell from 49,000 a second to 6 inbound and 2,560 outbound, and an upload for 5,000 contacts was never accepted.

**Cause.** Established accounts could hold the whole budget. Waiters were served by class and then by least size, so a larger request never had a turn. A sender that could not get 4 MiB at once fell back to 48 KiB.

**Fix.** Each class has a minimum. Files, in either direction and also on `/mxdeliv` and links, share three quarters of the budget, which leaves each class an eighth for batches, uploads and records. Classes take turns. Within one, waiters go in order of arrival, and only small requests pass. A batch takes the memory that is free.

**Test.** `TestEachClassKeepsItsMinimum`, `TestTransfersLeaveEachClassRoomForRequests`, `TestSmallerRequestsDoNotStarveALargeOne`, `TestClassesTakeTurnsInASmallBudget`, `TestBatchUsesTheMemoryThatIsFree`.

**Cost.** With 512 MiB, established accounts send 72 files at a time instead of 127. A body of over a sixty-fourth of the buffers (2 MiB there) has no guaranteed turn.
