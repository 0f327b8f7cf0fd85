# A fetch that timed out counted as complete

**Found by** an independent test on a link of 8 Mbit/s. Behind a photo, a removal and an addition were not read, so a group message went to the removed member and missed the new one. `move` said `queued` with a contact's update unread.

**Cause.** The fetch before a send ended after 2 s, and that before a change after 10 s. No caller learned of it, nor of a fetch that broke off or that a full disk stopped.

**Fix.** See [the design](../reading-before-sending.md). It covers messages, amendments, timers, group changes, joins, admissions, changes of the list, blocks, `sync` and `run`.

**Test.** `TestSendFinishesASlowFetch`, `TestNoMessageIsSubmittedAfterAFetchThatBrokeOff`, `TestMoveStaysSavedAfterAFetchThatBrokeOff`.

**Cost.** A send waits for the backlog. No message is sent while waiting mail does not fit on the disk.
