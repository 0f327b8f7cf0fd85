# A drain repeated mail that Delta Chat had deleted and forgotten

**Found by** independent tests with the real core. A subscriber added a relay during the drain, or added the old address again. An expired message reappeared, and an old join request brought a removed member back.

**Cause.** A new target got all stored mail, and so did the catch-up of the old mailbox. Both relied on the app to drop repeats.

**Fix.** An override [skips what an earlier target has confirmed](../delta-chat-overrides.md#what-a-new-target-gets). The catch-up leaves out what a drain has delivered, and so does a later drain of an address that was added again.

**Tests.** `TestAddedTargetOfAnOverrideGetsOnlyUnconfirmedMail`, `TestReplacedTargetOfARelayListIsTrustedExceptForItsLastDay`, `TestSkippedMailIsForwardedIfTheEarlierTargetIsDead`,
`TestAddressThatIsAddedAgainRemembersItsDeliveredMail`, `TestSubscriberWhoAddsTheOldAddressAgainGetsNoForwardedMailAgain`.

**Cost.** Version 6 of a drain's row. If the earlier target has died, its mail reaches the new one up to 7 minutes later.
