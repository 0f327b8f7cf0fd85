# Quarantined queue mail was delivered after `domain purge`

**Found by** an independent tester (a model). A start [quarantined](start-drops-queued-chat.md) a queued message, the operator purged its domain, and the disk recovered.

**Cause.** The recipients of such an entry are unknown, and it returns under a ticket that no purge covers. The first fix only made the command end with an error.

**Fix.** A purge notes its domain for each quarantined entry. When that becomes readable, its recipients there are refused, and the others get it.

**Test.** `TestPurgeRefusesQuarantinedMailOnceItIsReadable`.

**Cost.** One more commit per purge. Its count omits these recipients, and their sender hears of the refusal only once the entry is readable.

**Open.** Another tester (a model) showed that recipients who had the message before its quarantine are refused too, so the sender gets a false failure notification. The quarantine does not keep which sections were confirmed. That needs a new row, and was not attempted; dropping the notification would hide real refusals. `TestKnownIssuePurgeRefusesQuarantinedMailThatWasDelivered` shows it.
