# A forward signed as noreply@ passed blocks and deduplication, and counted as a success

**Found by** an independent tester (a model), with Delta Chat 2.62. dcdf494 has no such forwards.

**Symptom.** The target stored it beside the original, and accepted it although the author's domain was blocked. Delta Chat discarded an update
in that form, and the drain showed no problem. A DNS outage of 30 s was enough to void the update for good.

**Cause.** The deduplication key and the block use the outer `From`, which had been replaced. The queue took the target's 250 for the delivery of the original.

**Fix.** The forward names its earlier author and Message-ID. Nothing authenticates them, so they only count against the forward itself: sharing the original's
key would let any holder of the ciphertext suppress the original. The relay turns the 250 into a 554, or into a 451 while the key is only unavailable.
So the drain reports it and keeps its copy, and a retry delivers the original once DNS answers.

**What failed.** With the retry alone, Delta Chat still kept the old list: it skips a Message-ID that it has discarded. With a new outer Message-ID it applies
the original, and shows chat that arrives in both forms once. Sparing updates is not possible, since their outer header is that of chat.

**Two more faults,** found by reading and confirmed by the first two tests below. The sender replaced the 250 from memory, so after a lost reply the mark confirmed the forward.
Now a flag asks the receiver to record the result, which the mark then carries. Storing the state in the sender's queue would have needed a write before each such batch.
And a target of dcdf494 ignores the fields and the flag. It now gets the original, and refuses it as it would from its own release; the drain reports that and keeps its copy.
The request for the gaps tells the releases apart, at one round trip per batch that has such a forward.

Stock relays still get this form. They have no marks, store a validly signed repeat too, and have no `domain block`, so withholding it would only lose chat.

**Tests.** `TestMarkDoesNotConfirmARenewedForward`, `TestEarlierReleaseGetsNoRenewedForward`, `TestRenewedForwardIsNotStoredBesideItsOriginalAndNotConfirmed`, `TestRenewedForwardOfABlockedDomainIsRefused`,
`TestOriginalFollowsARenewedForwardOnceItsKeyIsAvailable`, `TestForwardThatWasSignedAnewKeepsItsMessageID`.

**Cost.** An original that comes second is stored too. While a name server stays dead, the forward is repeated about every 10 minutes, as at dcdf494, and the target drops the repeats.
