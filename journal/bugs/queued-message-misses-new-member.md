# A queued group message missed a new member

**Found by** a review of the rule to [read before sending](../reading-before-sending.md). A user wrote while offline, with an addition waiting in their mailbox. The new member never got the message.

**Cause.** The recipients were chosen when the message was queued. Later mail could remove one, but add none.

**Fix.** An addition extends the unsubmitted messages that were written after it, by the relay's clock, and their edits and reactions. Choosing the
recipients at the submission instead would show a member what was written before their addition.

**Tests.** `TestQueuedGroupMessageGoesToAMemberWhoseAdditionWasUnread`, `TestQueuedGroupMessageGoesToNoBlockedNewMember`. **Cost.** One indexed query per addition.
