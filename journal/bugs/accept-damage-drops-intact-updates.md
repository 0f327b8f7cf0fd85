# `accept-damage` destroyed the intact updates of other mailboxes

**Found by** an independent tester (a model). After one flipped bit, 558 of 600 updates were readable, and after the command none.

**Cause.** It removed the location of the whole blob, which is a pack of up to 256 KiB.

**Fix.** It marks the blob as given up, and keeps the location if the file still has its start. Only damaged blocks read as lost.

**Test.** `TestAbandonedBlobKeepsItsIntactRanges`.

**Cost.** One small row per abandoned blob stays.
