# A backup or a sibling missed a move off a stock relay

**Found by** an independent tester (a model), on real processes. A sole device wrote a backup and left a stock relay. The restored profile stayed
on the old address, and no mail to the new one arrived. A sibling that was off until the stock relay had closed did the same.

**Cause.** Such an account has no record relay, and the state went by mail only if there were siblings.

**Fix.** A sole device mails it too, unless the list is hidden from one of its relays. A sibling that is moved to any Vostok relay finds the
[fallback record](siblings-split-without-record-relays.md), and any device that is moved to the new relay finds the account record there.

**Test.** `TestRestoredProfileFindsItsMoveOffAStockRelay`. **Cost.** One mail per change of the account state, while a stock address is fetched.

**Open** without such a `move`, once the stock relay has deleted that mail or has closed (`TestKnownIssueDeviceMissesAMoveOffAClosedRelay`, with a Vostok relay that has no record relays, and `TestKnownIssueRestoredProfileMissesAnExpiredMoveOffAStockRelay`).
The device then has no relay that passes a request on. It could only connect to its contacts' relays itself, at every outage of its own, and
anybody who runs a relay and writes to the user would learn their IP address.
