# K61: without a lease, a holder that had missed the second change sent the first

**Found by** an independent tester (a model), on two real relays.

**How it showed.** The first holder was stopped during the second move. After its restart the contact got the older version too.

**Cause.** An account with fewer than three record relays kept no release records, so only a device could tell one holder
of another, and only while both were up.

**Fix.** The upload names the record relays that there are, in the optional field `advisory_relays`. The holder publishes, claims and
reports there as under a lease. It needs no answer, and another holder's claim delays it only until the forced release, so these
relays cannot stop an update. A real lease on one or two relays was rejected: the old relay, which is often dead, is one of them,
and each release would wait 6 minutes.

**Test.** `TestHoldersWithoutALeaseSendOneUpdate`.

**Cost.** Such accounts now cause the record traffic of a lease, without its fast path. If no record relay answers, or the
holder runs dcdf494, the second update remains.
