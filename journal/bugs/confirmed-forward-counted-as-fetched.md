# A Delta Chat subscriber lost the mail of a target that had failed

**Found by** an independent test of drains with the real core. Mail was forwarded while the subscriber was offline, and the target then died or banned them.
They added the old address again, or a third relay, and never got that mail.

**Cause.** Whatever a target had confirmed counted as fetched, unless the queue had noticed an outage, which takes up to 5 minutes.

**Fix.** The relay asks the target with a delivery query. A catch-up leaves nothing out unless each target answers and has the mailbox. An added target gets all mail if the earlier one
has no mailbox, and the last day's when the user removes the earlier one, which may be blocked for them or be a stock relay that has banned them.

**Tests.** `TestMailOfAFailedTargetDoesNotCountAsDelivered`, `TestSkippedMailIsForwardedIfTheEarlierTargetHasNoMailbox`, `TestLastDayOfSkippedMailIsForwardedWhenTheEarlierTargetIsRemoved`.

**Cost.** A query per target for each search of a catch-up, which waits up to 5 s for it, and one every 20 s for 15 minutes after an addition. A second move repeats a day's mail.
Older mail [follows later](older-mail-at-a-blocked-target.md).
