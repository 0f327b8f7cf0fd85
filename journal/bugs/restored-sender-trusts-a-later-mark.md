# A restored sender took a deferred update for delivered

**Found by** the queue's model test, `TestProgressMatchesTheDestinationsUnderFaults`, as a rare failure: "progress says that bob@one.test has message 2".
Its schedule failed in 13 of 40 replays. The holder would have reported that recipient as reached.

**Cause.** A sender knows that its disk is old because the destination's mark has a greater settle version. Since `bbe3f73f`, each start raised that version
*before* its first probe, to fence a batch of the previous run. One start was enough to catch up with one lost settlement. The sender then trusted a mark above a batch
whose deferrals it had lost.

**Fix.** A start first reads the mark with the stored version. It then raises the version and probes again, before it sends or skips anything.

**Test.** `TestRestartsOnAnOldDiskTrustNoMarkAboveADeferral`. The schedule above passes in 60 of 60 replays.
`TestProbeAfterABatchWithoutAReplyHasAGreaterSettleVersion` now lets the destination answer after a restart, because the second probe follows an answer.

**Cost.** One more round trip after a start, for each destination with pending updates.
