# A sibling missed the restore of an earlier release's relay

**Found by** an independent tester (a model), on real processes. The recipient's `dcdf494` relay was restored while the sending device stayed offline. The message never arrived, and nothing was pending.

| Trigger | Cause | Fix |
|---|---|---|
| That relay is then upgraded | Any gap replaced `lost_periods`, even the harmless one of the upgrade | A period counts if it starts before the relay's first gap |
| The sender has moved | A device asked a draining relay only if it had a ticket from it | It also asks for a sibling's attempts, unless that is a stock relay |

**Test.** `TestSiblingNoticesTheRestoreOfAnEarlierRelease`.

**Cost.** A sibling makes one request per survey to each draining relay that carried its user's chat, as the sending device does.

**Open.** A draining relay is asked about no domain, so its lost periods apply although the recipient's relay has exact gaps. A period ends at the detection, so it has the whole outage of the draining relay,
and a sibling repeats all chat of that time, through any relay (`TestKnownIssueReturningDrainRepeatsChatOfItsOutage`).
Limiting it to the draining relay's own attempts was rejected: for chat through a stock or dead relay, that period is the only evidence.
