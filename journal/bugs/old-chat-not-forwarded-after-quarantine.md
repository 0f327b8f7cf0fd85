# Chat of store format 2 was not forwarded after its quarantine

**Found by** an independent tester (a model). A drain began while a message that `7266670` had stored was [quarantined](unreadable-message-blocks-mailbox.md). It returned, counted as forwarded, and never reached the target.

**Cause.** The release had its own rules for what to forward, which lacked the backlog's handling of such a message.

**Fix.** Such a message joins the backlog when it returns, as imported mail does.

**Test.** `TestChatWithoutADeduplicationKeyIsForwardedAfterItsQuarantine`. **Cost.** One more transaction before the forward.

**Failed attempt.** At first every returning message joined the backlog. All later mail then follows it, so behind a second unreadable message the drain forwarded 0 of 5 new messages, as another tester (a model) showed. Other mail is now forwarded directly again: `TestReleasedChatDelaysNoNewMailBehindAnUnreadableUpdate`.

**Open.** The return of imported mail, or of chat of store format 2, still has that effect. A backlog is one range of UIDs, and a second range or a quarantine of its own was not attempted. `TestKnownIssueReleasedChatOfStoreFormat2DelaysNewMail` shows it.
