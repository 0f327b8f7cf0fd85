# A closing relay counted quarantined mail as forwarded

**Found by** an independent tester (a model), by reading.

**Cause.** A [quarantined message](unreadable-message-blocks-mailbox.md) is in no backlog. So the relay told its peers that it had forwarded everything, and its claim had no exception, and no sender repeated the message after the shutdown.
One that returned after the retirement of its address did not count as unfetched either.

**Fix.** Both statements read the quarantine. An address that retires with quarantined mail counts as unconfirmed.

**Tests.** `TestQuarantinedMailDoesNotCountAsForwarded`, `TestChatThatIsQuarantinedAtTheRetirementStaysUnforwarded`.

**Cost.** One more seek per account in a claim's scan. If a relay closes with such a message, senders repeat their mail for that address, even if it had been forwarded.

The queue's [quarantine](start-drops-queued-chat.md) had the same fault: a forwarded slice in it did not count as pending, and no entry kept "safe to stop" from showing. The queue now counts these entries (`TestStatsCountAQuarantinedForward`).
