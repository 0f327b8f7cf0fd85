# A closing relay counted quarantined mail as forwarded

**Found by** an independent tester (a model), by reading.

**Cause.** A [quarantined message](unreadable-message-blocks-mailbox.md) is in no backlog. So the relay told its peers that it had forwarded everything, and its claim had no exception, and no sender repeated the message after the shutdown.
One that returned after the retirement of its address did not count as unfetched either.

**Fix.** Both statements read the quarantine. An address that retires with quarantined mail counts as unconfirmed.

**Tests.** `TestQuarantinedMailDoesNotCountAsForwarded`, `TestChatThatIsQuarantinedAtTheRetirementStaysUnforwarded`.

**Cost.** One more seek per account in a claim's scan. If a relay closes with such a message, senders repeat their mail for that address, even if it had been forwarded.

The queue's [quarantine](start-drops-queued-chat.md) had the same fault: a forwarded slice in it did not count as pending, and no entry kept "safe to stop" from showing. The queue now counts these entries (`TestStatsCountAQuarantinedForward`).

**Open: repeats.** Another tester (a model) showed that one quarantined chat makes contacts repeat forwarded updates. Adding `updates ADDRESS` only for a quarantined update was tried, and changed nothing on real processes: a contact also needs the relay's statement that it has forwarded everything. That statement cannot ignore chat, because `dcdf494` reads no claims, and would lose the message. A separate statement for updates would be a new wire field. `TestKnownIssueQuarantinedChatCausesRepeatsOfUpdates` shows it.

**Open: loss.** After `relay accept-damage` the message returns as a damage notice. Once the owner has fetched that, the claim has no exception, and the sender never repeats the chat; `dcdf494` loses it too. The relay would need a durable record of abandoned chat per address, which was not attempted. `TestKnownIssueFetchedDamageNoticeCountsAsForwardedChat` shows it.
