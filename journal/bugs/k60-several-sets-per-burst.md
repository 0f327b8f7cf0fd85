# K60: a burst cost several sets

**Found by** independent testers (models) on real processes, and by `scenarios/faults`, seed 1. 26255ff had already fixed
changes at the end of a hold, the deferral to a later burst, a slow device clock and a device that returns after 30 days.
Their schedules are now in `internal/simtest/testdata`. Three causes remained, and it added one.

## The last change is published and never uploaded

Three moves were queued, and the device crashed after saving a fourth. Each of 8 users sent 2 updates. All older versions
deferred to the fourth for the same 15 minutes, and the release record named no version in between.

The record now names up to 16 earlier versions. Each further newer version adds 40 seconds to the deferral, up to 2 minutes,
and one with a fresh claim adds all of that. The newest upload thus sends first, and the others read its report.
All holders count from the end of the hold, because their first rounds differ by more than a step.

One lease for the whole burst would need no steps, but an older holder could then sign a later version's record and suppress it.
If more than three newer versions all lack a working holder, the older ones still end their waits together.

Test: `TestOnlyTheNewestHeldVersionIsSentAfterTheDeferral`; our schedules of the whole system passed without the fix too.
`TestFourDevicesThreeChangesAndACrashAtEachPointCostOneSet`
now has 15 crash points on each of the four devices, and requires that each point fires and that each contact gets exactly one update.

## A change that hides the list replaces record relays

9 of 14 users sent 2 updates. An earlier holder read only two of its three record relays, which could be the two that were replaced.
It now reads all three, and holders prefer the first two for their reports, where the kept relays are. If none is kept, the
device supersedes the earlier uploads itself, as without a lease. Writing the new record to the hidden relays was
rejected: the request would come from the new relay.

Test: `TestBurstThatHidesFromItsRecordRelaysCostsOneSet`.

## The contact's relay is down for longer than the deferral

An independent tester (a model) found this in 26255ff: 15 of 18 users sent two versions. The deferral's durable start ran on
while no holder could send. A pause now counts for at most 90 seconds, and a deferring holder probes the destinations, so that it
notices one. Restarting the deferral after each pause, as dcdf494 did, lets a flapping relay postpone the update without end.

Test: `TestOutageOfAContactsRelayDoesNotUseUpTheDeferral`.

## A change is saved offline under a slow clock

An independent tester (a model) got two sets for two changes 3 minutes apart. The uncorrected clock had dated the first, so its hold
was over once a relay told the time. Until the first upload, the hold now moves with each forward correction, and the release record
has that due time. A clock that its user sets forward in between looks like elapsed time, and still ends the hold.

Test: `TestChangeSavedOfflineUnderASlowClockKeepsItsHold`.

## Cost

One more record read per release. A superseded version can be sent 29 minutes after its burst began, instead of 27.

## A step of the holder's clock

A forward step ended a hold early. Holds now run on the [expiry clock](../expiry-clock.md), which survives a restart.
