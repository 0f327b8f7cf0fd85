# Quarantined queue mail was delivered after `domain purge`

**Found by** an independent tester (a model). A start [quarantined](start-drops-queued-chat.md) a queued message, the operator purged its domain, and the disk recovered.

**Cause.** The recipients of such an entry are unknown, and it returns under a ticket that no purge covers. The first fix only made the command end with an error.

**Fix.** A purge notes its domain for each quarantined entry. When that becomes readable, its recipients there are refused, and the others get it.

**Test.** `TestPurgeRefusesQuarantinedMailOnceItIsReadable`.

**Cost.** One more commit per purge. Its count omits these recipients, and their sender hears of the refusal only once the entry is readable.

**A second bug.** Another tester (a model) showed that recipients who had the message before its quarantine were refused too, so the sender got a false failure notification.
Dropping the notification would hide real refusals, and a query needs a delivery ID, which the senders who rely on notifications lack. The stored cursors and the destination's mark
have the answer, until later mail passes the entry. So the quarantine copies the cursors, and while it has an entry, each stream reads and records its mark before it sends, as does a purge.
That costs one empty batch and one commit per stream and start. Mail whose confirmation a crash has lost still counts as undelivered if its destination never answers again.
The test is `TestPurgeRefusesOnlyThoseWhomQuarantinedMailHadNotReached`.
