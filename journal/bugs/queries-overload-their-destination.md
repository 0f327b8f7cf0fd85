# Expired queries still ran, and queries took a relay's whole processor

**Found by** an independent load test. Of 2,000 queries for one large mailbox, 547 had an answer after 120 s although 3,400 had run, and chat on the link waited 28 s. Queries of eight relays cut a relay's syncs from 370 a second to 20.

**Cause.** A request stayed in the socket after its sender had given up, and all kinds shared 32 handlers. Links bypassed the processor queue, and the limits counted IDs instead of time.

**Fix.** A link carries a bounded number of unanswered requests that are not mail, record operations included. The others wait at the sender, newest first. Queries for one relay that wait there share one request. The receiver runs lookups in turns on half of its processors, or a quarter while users wait, and answers `retry_after` for what it has not reached in 3 s. That replaces the refusal of large queries while mail is waiting, which also hit a holder's queries after an outage.

**Test.** `TestExpiredRequestsAreNotSentAndDelayNoMail`, `TestBurstOfQueriesSharesAFewRequests`, `TestLookupsOfOtherRelaysLeaveProcessorTimeAndEndBeforeTheirTimeout`.

**Cost.** A third concurrent query to one relay waits for up to a round trip. A link has 64 handlers instead of 32.
