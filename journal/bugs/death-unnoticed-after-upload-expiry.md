# An update stayed in a dead relay, and counted as reached

**Found by** the soak, seed 22. The relay of one of a contact's two addresses closed with the update unread. The mover's devices returned after 100 days.

**Cause.** A device relied on the holder to report the death of any relay to which it had delivered. After 30 days the holder still lists
those deliveries, but no longer their relays' outages.

**Fix.** At its first check after the expiry, a device asks one of its relays about all domains with deliveries, as it does when a holder is gone.
It follows those that are down, and the usual 10 minutes decide their death.
The same answer has the periods whose mail a relay has lost. An independent tester (a model) showed that a restore went unnoticed too
(`TestRestoreOfAContactsRelayIsNoticedAfterTheUploadHasExpired`). Our first version took every restore during the device's absence for a loss, as
another tester showed (`TestLaterRestoreCausesNoUpdateAfterTheUploadHasExpired`). Our second assumed a delivery within 30 minutes of the release,
and a third tester lost one that a holder's outage had delayed (`TestRestoreAfterALateDeliveryIsNoticedAfterTheUploadHasExpired`).
The holder now states the time of its last progress, in the optional field `progress_ago`. Without it, the bound is the expiry, so a restore to a backup
from those 30 days repeats the update. So does one to a backup from before the holder's last delivery to anybody (`TestKnownIssueRestoreRepeatsAnExpiredUpdate`).

Two rules keep this from repeating the updates of past moves. A relay that is known to have run after the expiry is ignored. A closing relay's
statement that it had forwarded everything is compared with the version's date, not with the time at which the returning device first saw the delivery.

**Rejected, by argument.** Watching for the three years that an update may wait: the end of one large relay would repeat every past move.

**Tests.** `TestDeathOfAContactsRelayIsNoticedAfterTheUploadHasExpired` and the schedule `update-in-closed-relay-is-sent-again`.
`TestCleanShutdownCausesNoUpdateAfterTheUploadHasExpired` counts no repeat, before and after the fix. The second rule also removes the repeat of the soak's
seed 682 (`no-repeat-after-clean-shutdown`).

**Cost.** One more request per device and version, and one per `sync` while such a relay is down. A contact on a dead relay now stays pending in
`status`, and is looked up.

**Remains.** A relay that dies after that first check causes no update. Its users find the mover through the locator when they write.
One that dies between day 30 and that check causes one needless update unless the mover's relay has seen it run since, as an independent tester
(a model) showed (`TestKnownIssueDeathAfterTheExpiryRepeatsAnUpdate`). We kept the fix, since the missed update was worse.
