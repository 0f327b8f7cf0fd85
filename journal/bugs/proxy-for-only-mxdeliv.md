# Behind a proxy that passes only `/mxdeliv`, users could count an update's recipients

**Found by** a model's review of [K74](k74-fallback-shows-recipient-count.md).

**Cause.** A server that did not identify itself as Vostok got up to 200 key packets per message.

**Fix.** Over `/mxdeliv`, only a server that answers a `GET` with 405 gets them joined. filtermail's source does that; nothing was run against it.
Vostok's web site answers 404. A proxy that itself answers 405 still looks like a stock relay: `TestKnownIssueProxyThatAnswers405GetsJoinedSlices`.

**Rejected.** Reading the SMTP greeting would wait for a timeout wherever port 25 is blocked.

**Test.** `TestOnlyAStockRelayGetsJoinedSlicesOverMXDeliv`.

**Cost.** One more request per batch of updates to a stock relay, and one RSA signature per recipient for other servers.
