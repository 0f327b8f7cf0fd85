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

A delivery to anybody after the second loss hides it (`TestKnownIssueLaterDeliveryHidesASecondLoss`), because the device keeps only the time of the last delivery.
A fix needs a stored time for each repeat. Without that bound, the first loss would reopen the repeat without end.

## A corrected clock

Another tester (a model) found that correcting a slow clock after the delivery hid even a first restore. The stored offset then made the device's time too late, so the loss seemed to follow the delivery,
and the clock was verified only after an overlap had been found. Any reported loss now causes that verification, and a smaller offset is used (`TestCorrectedClockHidesNoLossOfAnUpdate`).

**Cost.** While a relay with an unmonitored delivery reports a loss, each check also asks the relays for their clocks.

**Open.** A third tester (a model) showed a regression. If the clock is corrected before the device sees the delivery, and the holder dies, a lossless restore of the contact's relay repeats the update
(`TestKnownIssueCorrectedClockRepeatsAnUpdateAfterALosslessRestore`). By reading, `DeliveredAt` was recorded with the stale offset, and is compared with the corrected time. No fix was tried.
