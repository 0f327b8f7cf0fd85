# A start dropped damaged chat from the queue without a report

**Found by** an independent tester (a model). One sector of a queued message of 8 to 48 KiB failed for the first 30 s of a start. It was never delivered, and `relay status` showed no problem.

**Cause.** The start deleted every damaged log entry, and relied on its owner to notice the unknown ticket. Delta Chat, other SMTP senders and drains never ask. Releasing the blob also removed the report.

**Fix.** Only a holder's entries are deleted. The others move to a quarantine table with their blobs, are read again with a backoff, and return to the log under a new ticket. `accept-damage` gives them up.
The sender gets no failure notification, because the recipients are in the damaged blob.

**Test.** `TestChatThatIsUnreadableAtAStartIsReportedAndSentLater`.

**Cost.** Recipients that already had the message are sent it again. A quarantined entry stops backups like other damage.
A second tester (a model) showed that `relay minimize` and `domain purge` ignored it. The first now counts it as one delivery. For the second, see [its own entry](quarantined-mail-escapes-purge.md).

**Open.** A forward that `accept-damage` removes from the quarantine gets no outcome (`TestKnownIssueAbandonedForwardGetsNoOutcome`). Its drain counts it as unconfirmed from then on, so the old mailbox keeps it, and senders repeat it after a shutdown.
Reporting a refusal to every target was rejected: the recipients are in the lost bytes, and one that had already confirmed would count another pending message as done.
