# A backlog of updates was served in random order, and forwards starved it

**Found by** an independent load test. At 115% of a path's rate, the slowest update took 44 minutes where service in order needed 22. After an outage the oldest went last, and behind 3 minutes of forwards a relay sent none of its own updates.

**Cause.** A destination closed when its stream was a minute behind. When it opened, the holder claimed and queued all waiting uploads in map order, those that needed a query last, and most leases ended in the queue. Forwards had no such gate, so they could keep it closed.

**Fix.** See [pull-by-due-time.md](../pull-by-due-time.md). A drain's window still counts a batch of 128 slices as one message, and is bounded by its 64 MiB. That is now harmless, because the queue limits what forwards have in a stream.

**Test.** `TestBacklogIsServedInOrderWithOneLeaseEach`, `TestOldestUploadsGoFirstAfterAnOutageWithOneQueryEach`, `TestForwardsAndHeldUpdatesTakeTurns`, `TestWaitingForwardsArriveOnceAfterAPowerLoss`.

**Cost.** An upload takes a further lease for each domain that has no room. A forward that waits is written twice, and a drain hears of its deferral only once it is in the stream.
