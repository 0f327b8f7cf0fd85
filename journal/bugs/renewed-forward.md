# A forward signed as noreply@ passed blocks and deduplication, and counted as a success

**Found by** an independent tester (a model), with Delta Chat 2.62. dcdf494 has no such forwards.

**Symptom.** The target stored it beside the original, and accepted it although the author's domain was blocked. Delta Chat discarded an update
in that form, and the drain showed no problem. A DNS outage of 30 s was enough to void the update for good.

**Cause.** The deduplication key and the block use the outer `From`, which had been replaced. The queue took the target's 250 for the delivery of the original.

**Fix.** The forward names its earlier author and Message-ID. Nothing authenticates them, so they only count against the forward itself: sharing the original's
key would let any holder of the ciphertext suppress the original. The transport turns the 250 into a 554, or into a 451 while the key is only unavailable.
So the drain reports it and keeps its copy, and a retry delivers the original once DNS answers.

**What failed.** With the retry alone, Delta Chat still kept the old list: it skips a Message-ID that it has discarded. With a new outer Message-ID it applies
the original, and shows chat that arrives in both forms once. Sparing updates is not possible, since their outer header is that of chat.

**Open.** If the key never returns, Delta Chat does not get the update from the forward. A target of dcdf494 ignores the new fields. If the reply to the batch is lost,
the mark confirms the forward as delivered.

**Tests.** `TestRenewedForwardIsNotStoredBesideItsOriginalAndNotConfirmed`, `TestRenewedForwardOfABlockedDomainIsRefused`,
`TestOriginalFollowsARenewedForwardOnceItsKeyIsAvailable`, `TestForwardThatWasSignedAnewKeepsItsMessageID`.

**Cost.** An original that comes second is stored too. While a name server stays dead, the forward is repeated about every 10 minutes, as at dcdf494, and the target drops the repeats.
