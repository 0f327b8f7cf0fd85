# A deferred update waited six hours after its mailbox had returned

**Found by** `scenarios/faults`, seed 1, in two of about 100 runs.

**How it showed.** A relay lost a new account with its disk, and deferred the update until the owner's next login, ten days later.
The holder had tried minutes before that login, and the run ended without the update, although the mover's devices were online.

**Cause.** After the first day, a holder backs off for six hours.

**Fix.** A repeated upload limits the wait to 25 minutes from the last attempt. A device repeats the upload, without recipients,
at each check while a pending contact is deferred and the holder has been overdue for a day.

**Rejected.** Retrying every 25 minutes for 30 days in any case. A relay also defers updates to deleted accounts, so most uploads would
take about 1,700 leases instead of under 200. While all of the mover's devices are off, the wait therefore remains six hours.

**Test.** `TestOnlineDeviceShortensTheBackoffOfADeferredUpdate`.

**Cost.** For an account with such a contact, one small upload per online device every 15 minutes, and one lease every 25.
