# A group's link admitted people who must stay out, and lost others' requests

**Found by** an independent test of linked devices and restores.

| What happened | Cause | Fix |
|---|---|---|
| A removed member returned through a restored backup, or a directory that was put back | Only the device with the link recorded its end, and only a profile from `restore` compared that | Every device of an account with several records the removal's timestamp, and every new link compares it. A timestamp, unlike a count, lets a device that sees the removal late end no later link. |
| A stranger joined after `invite --reset` | The device read one copy of the account record, which had missed the reset | An admission waits until half of the copies are read |
| A removed member's request overtook the removal, and outlasted it | The admission renewed the member's entry | A listed member is answered without a new entry. The request is kept, and admits only after a departure that preceded it. |
| A request that had waited added a member who had left | The addition was raised above any stored entry | A request from before the departure is dropped |
| A restored backup joined again after its user had left | Nothing recorded the departure | The account record counts departures per group |
| A blocked contact was admitted, and a restored device showed their mail | Neither checked the blocks of the account record | Both do |
| After an offline restore, waiting requests were dropped, and `invite` replaced the link | The fetch ran before the link's state was known | The record is read before the fetch. Until then `invite` prints the backup's link. |

**Two faults of the first fix,** from an independent test against `013c8072`:

- With two of three record relays down, no link admitted anybody. One copy is now enough for a device that has never had a sibling, and has no link of a backup to verify.
- A sibling that read a removal late ended the link from after it. A new link now records the newest removal that its device knows, and only the removing device raises the count beyond the timestamp.

**Not covered.** With several devices, admissions wait while more than half of the record relays are down. A directory that was put back trusts one copy. The reply to a request for the inviter's key still follows the read of one copy.

**Tests.** `TestLinkAdmitsOnlyWhoMayStillJoin`, `TestOnlyDeviceAdmitsWhileTwoRecordRelaysAreDown`, `TestRestoredDeviceDiscardsMailFromAfterARecordedBlock`.

**Cost.** A write of the account record for each departure and, with several devices, for each removal. The record gains one entry per such group.
