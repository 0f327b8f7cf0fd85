# Chat of store format 2 was not forwarded after its quarantine

**Found by** an independent tester (a model). A drain began while a message that `7266670` had stored was [quarantined](unreadable-message-blocks-mailbox.md). It returned, counted as forwarded, and never reached the target.

**Cause.** The release had its own rules for what to forward, which lacked the backlog's handling of such a message.

**Fix.** Such a message joins the backlog when it returns, as imported mail does.

**Test.** `TestChatWithoutADeduplicationKeyIsForwardedAfterItsQuarantine`. **Cost.** One more transaction before the forward.

**Failed attempt.** At first every returning message joined the backlog. All later mail then follows it, so behind a second unreadable message the drain forwarded 0 of 5 new messages, as another tester (a model) showed. Other mail is now forwarded directly again: `TestReleasedChatDelaysNoNewMailBehindAnUnreadableUpdate`.

**Open.** The return of imported mail, or of chat of store format 2, still has that effect. A backlog is one range of UIDs, and a second range or a quarantine of its own was not attempted. `TestKnownIssueReleasedChatOfStoreFormat2DelaysNewMail` shows it.

**Also open.** A later tester (a model) found two more cases, both older than the direct forward's return. No fix was tried for either.

- The same wait needs no quarantine: `postponeFrom` puts all later mail behind the unreadable message whenever a target is local or its window is full. A local target got 0 of 5 messages, and one whose relay was down while 72 MB arrived got 11 of 17. `status` reports the damage, and `accept-damage` ends the wait. `TestKnownIssueUnreadableUpdateDelaysNewMailToALocalTarget` and `TestKnownIssueUnreadableUpdateDelaysNewMailAfterAFullWindow` show it.
- An update that a drain has forwarded is forwarded as new each time that it leaves quarantine, and a first forward has no deduplication key. The target stored 2 copies after one read error, and up to 4 with an intermittent one. Chat is not repeated. `TestKnownIssueReleasedUpdateIsForwardedAgain` shows it.
