# Chat of store format 2 was not forwarded after its quarantine

**Found by** an independent tester (a model). A drain began while a message that `7266670` had stored was [quarantined](unreadable-message-blocks-mailbox.md). It returned, counted as forwarded, and never reached the target.

**Cause.** The release had its own rules for what to forward, which lacked the backlog's handling of such a message.

**Fix.** Every message that returns joins the backlog.

**Test.** `TestChatWithoutADeduplicationKeyIsForwardedAfterItsQuarantine`. **Cost.** One more transaction before the forward.
