# A timer was missed or turned off, and an edit expired unsent

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The timer of a new Delta Chat group was ignored. An offline reply turned a timer off. A change by a
slow clock was reverted. An edit of a permanent message expired in the queue.

**Cause:** Any message could change the timer unless its parent proved it a repeat, and changes were ordered by
the senders' dates. An edit took the chat's timer.

**Fix:** Only an announced change lengthens a timer or turns it off. Any message can set a chat's first timer. A
change counts as no earlier than the messages that it references, and its `Date` is raised likewise, by at most
an hour, for Delta Chat. A member who is added again starts without a timer. A blocked member's change of a group's timer applies.
An own amendment has the expiry of
its target.

**Rejected:** Keeping the timer in tombstones does not cover a parent that never arrived.

**Remaining:** A profile from 7266670 knows no timers, so its reply before any new message still turns off the
timer of a Delta Chat contact, though no longer of a Vostok one
(`TestKnownIssueFirstReplyAfterAnUpgradeTurnsOffDeltaChatsTimer`). A message still expires unread, as documented.

**Tests:** `TestTimerFollowsOnlyChanges`, `TestQueuedEditOfAPermanentMessageDoesNotExpire`, and against Delta
Chat `TestTimerOfANewDeltaChatGroupAppliesUntilItIsTurnedOff`.

**Cost:** A device that never gets the notice which turns a timer off keeps the timer, and its messages turn it
on again for the others.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ: A
reply from a stale device turned a timer back on for everyone. A parent cannot show who has missed a change,
so each message now carries the time of its timer in the optional header `Vostok-Timer-Changed-At`, and the
newer timer wins in both directions (`TestRestoredProfileAdoptsTheNewerTimer`). Without the header, as from
Delta Chat, only an unknown parent still shortens a timer.

**Found in the review of the repairs,** by another tester (a model), and replacing the above where they differ:
A device clamps the time of a change to its own clock, so a late message from a faster clock made an old change look
new. A message's header no longer counts if the chat has a notice of that date or a later one
(`TestStaleMessageFromAFastClockRevertsNoTimer`). That check reads the whole chat, but only when the header would change the timer.
