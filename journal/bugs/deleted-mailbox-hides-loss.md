# A receipt of a deleted mailbox hid a loss at the other address

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** Nothing was sent again for 14 days.
- **Cause:** One receipt was kept, and a ban or a deletion changes no lineage.
- **Fix:** Keep a position per address, and poll the last copy once another is lost.
- **Test:** `TestLossAtTheSecondAddressRevealsADeletedFirstMailbox`.
- **Cost:** About 100 bytes per further address, and queries after a restore.
