# A drain did not start, ended early, or forwarded its whole mailbox at each sync

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A full mailbox never started to drain | The mailed order was deferred like any chat, and only a drain makes room | A valid order takes effect although its mail is deferred |
| 110 restarts within 24 minutes ended a drain of 24 hours | An outage was measured from the expiry clock, which lags by all earlier ones | It is measured from the wall time of the last reading |
| One refused message made 5 syncs forward 1,505 | A repeated request reset the target's cursor | The target keeps the refused UIDs, in up to 32 ranges. Retries back off, and skip what every linked device has |

In the third case the same 5 syncs now forward nothing, because the device has fetched the message.

**Not chosen.** Exempting orders from the quota lets replays of one order fill the disk.

**Tests.** `TestOrderStartsTheDrainOfAFullMailbox`, `TestRestartsCountOnlyTheirOwnOutage`, `TestRepeatedRequestsSendOnlyRefusedMailAndBackOff`.

**Cost.** Drain rows have version 4, and the expiry clock a second row. A target that has refused for long waits up to a day for its retry.
