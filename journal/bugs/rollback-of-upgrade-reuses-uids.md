# Going back to a disk copy from before the upgrade reused UIDs

**Found by** an independent test of the recovery fixes. After a return to the copy and to `013c8072`, Delta Chat showed 3 of 6 later messages, although every witness answered.

**Cause.** Those fixes added the list of witnesses to the generation record, as version 2. `013c8072` takes a record that it cannot read for none, so it saw no later copy.

**Fix.** The generation record has version 1 again. The list is a second record with the same sequence number. Without it, the relay searches for the witnesses.

**Test.** `TestPublishedStatementHasTheFormatOf013c8072AndItsListReachesAnOldCopy`.

**Cost.** One more record on each witness, written at each start and once a day.
