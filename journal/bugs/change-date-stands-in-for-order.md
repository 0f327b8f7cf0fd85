# A change's date stood in for its order and its publication

**Found by** an independent fault test of relay changes, on real processes.

**Symptom.** After an offline `address remove` under a clock that was 2 hours ahead, `move --retire-locator` gave the hidden address to
a stranger who wrote to the old one. After a removal that was published 32 days late, a contact who wrote to the draining address got
no update.

**Cause.** A removal can be saved offline, so its date says neither which changes follow it nor when its drain and its uploads began.
`IsListHiddenFromWriter`, `ListChangesSince` and `ListAddressesSince` selected by date, and the periods of 20 and 30 days counted from it.

**Fix.** An address is hidden only if the retiring change added it, or a change that knew of it. "Since a time" means from the first
change with such a date on, by index. The device that first uploads a version more than an hour from its date stores that time in the
account state, and both periods count from there. A sender to a removed address is marked as owed the update even if an import
has made them seen before their message was read.

**Rejected.** Correcting the dates: they determine the version, which all devices and contacts have already compared.

**Tests.** `TestChangeThatIsDatedAheadDoesNotFollowALaterRetirement`, `TestChangesSinceATimeIncludeLaterOnesWithEarlierDates`,
`TestPeriodsOfAChangeCountFromItsPublication`, `TestImportAfterTheDrainDoesNotLeaveOutAnEarlierSender`.

**Cost.** One write of the account record for a late change, and an optional field in it.
