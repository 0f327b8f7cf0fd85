# A drain never forwarded the older mail of a blocked target again

**Found by** an independent test of the fix against repeats to Delta Chat, which had caused it. A subscriber replaced a relay that was blocked for them, or a stock relay
that had banned them. Mail that had gone there over a day earlier never arrived.

**Cause.** The mail counted as fetched because its target had confirmed it and still answered.

**Fix.** Skipped mail stays in doubt until a [delivery query](../delta-chat-overrides.md#mail-at-a-target-that-is-blocked-for-the-user) reports its fetch.

**Tests.** `TestOlderMailAtABlockedTargetIsForwardedAgain` and its neighbours, and `TestAddedTargetGetsOnlyTheMailThatStaysUnfetchedAtTheEarlierOne` on real relays.
The catch-up of the old address had the same mistake: `TestMailThatACatchUpOmitsReturnsUnlessItIsFetched`, `TestOldAddressShowsDeltaChatTheMailThatStaysUnfetchedAtItsTarget`.

**Cost.** An override's forwards have IDs. After a change of targets there is a query per day for up to 8 days, and the drain lasts that long. Leaving a stock relay repeats the forwarded mail.
