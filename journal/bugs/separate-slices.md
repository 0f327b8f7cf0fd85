# Updates to a Vostok relay without a link were slow, and a failure looked like its answer

**Found by** an independent tester (a model), in the unreleased [fix of the recipient count](k74-fallback-shows-recipient-count.md). After a restart of that relay, `status` said `served` with 1 of 50 reached.
At a round trip of 200 ms, all movers together delivered 4.5 updates a second.

**Cause.** The slices of one message went one after the other, and after an error the untried ones got an invented 451.

**Fix.** They share the eight connections. After an error the message has no results, and stays queued. The destination drops the repeats, whose bytes are the same.

**The first fix starved recipients.** Another tester (a model) put a proxy with a limit of four requests in front: each retry began at the first recipient, and 7 of 60 got the update.
After an error the slices now go one at a time, and a second interruption keeps its results and defers the rest with `ReasonNotTried`.
The holder lists no exception for that reason, and keeps those recipients ready (`TestUntriedRecipientStaysReadyWithoutAnException`).

**Tests.** `TestSeparateSlicesPassAConnectionLimit`, `TestSecondFailureOfSeparateSlicesKeepsTheirResults`, `TestSeparateSlicesShareTheParallelConnections`, `TestFailedSliceGivesUntriedRecipientsNoResult`.

**Cost.** If the retry finds a link instead, or the standby sends it, the recipients before the error get the update twice.
