# A second loss of an update on one relay went unnoticed

**Found by** an independent tester (a model), by reading, and then shown in virtual time. A contact's relay was restored, the update was repeated, and the relay was restored again.
If the holder had died or the upload had expired, the contact never got the update, and counted as reached.

**Cause.** `ListDeliveriesInGaps` skipped every repeated delivery. The device does not know when a repeat started, so the loss that had caused it would have reopened it without end.

**Fix.** A repeat is lost if the time by which it is known to have ended is inside a loss. The loss that caused it ended earlier, so it cannot match.
Counting the losses was rejected: a second restore of one backup erases the gap of the first.

**Tests.** `TestSecondLossOfAnUnmonitoredUpdateIsRepaired`, `TestOneLossRepeatsAnUnmonitoredUpdateOnce`.

**Cost.** As for a first delivery: a repeat that a backup has is sent again if the device saw it, or a later delivery, only after that backup.

**Open.** After day 30 a device asks about each relay once. An update is lost if the contact's relay then returns to a backup from before it (`TestKnownIssueRestoreAfterTheExpiryLosesAnUpdate`).
Noticing that would make each relay watch the relays of all contacts of all past moves, without end.
