# A restored device discarded the mail of an unblocked contact

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The user unblocked Bob after the backup. The restored device listed him as unblocked, and had discarded his waiting message.

**Cause:** The address book adopts the record's edits [only after a fetch](block-in-record-overtakes-mail.md), and no sibling's mail precedes that message.

**Fix:** On a restored device, an unblocking from before the restore applies at once, except to mail that arrived before it and that a device has acknowledged.
A block still applies only after the fetch, since no comparison of clocks may discard mail.

**Tests:** `TestRestoredDeviceKeepsTheMailOfAContactWhoWasUnblockedSince`.

**Cost:** One read of the account state per blocked message on a restored device.

**Found in the review of this fix,** by another tester (a model): a relay of dcdf494 reports no acknowledgements, so mail from the time of the block was shown. Mail that arrived before
the unblocking now appears only if the relay shows that no device has fetched it (`TestRestoredDeviceShowsNoBlockedMailFromARelayWithoutCursors`). On other relays, the backup's block thus
lasts longer by the error of a fast clock.
