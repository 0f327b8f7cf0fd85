# An outage of the sender's relay shifted the gaps of a closed relay

**Found by** an independent tester (a model). A closing relay lost a message in a restore, and closed. The sender's relay then stopped for 2 hours. A sibling without the ticket never sent the message again.

**Cause.** The stored gaps aged on the expiry clock, which counts 15 minutes of an outage, so the gap moved past the message. A running relay states its gaps again after a restart; a closed one cannot.

**Fix.** The time since the gaps were read includes the uncounted outages, as for [lost periods](outage-shifts-lost-period.md). The ages that the other relay stated need no conversion.

The other ages in `/progress` were read for the same mistake. `down_for`, `forwarded_all_ago` and a claim's age are on the wall clock, `connected_ago` is never from an earlier run, and the relay's own gaps are shifted at each start.

**Test.** `TestLossOfAClosedRelayKeepsItsTimeAfterAnOutageOfTheSendersRelay`.

**Regression.** Another tester (a model) showed that a step of the wall clock between two runs counts as an outage, which moved the gap before the message.
A loss now starts at the converted age and ends at the unconverted one (`TestLossOfAClosedRelayKeepsItsTimeAfterAClockErrorOfTheSendersRelay`).

**Cost.** After an outage of the sender's relay, the loss of an unreachable relay is longer by that outage, so later mail to it can be sent again.

**Open.** A third tester (a model) measured that cost. After a lossless restore, a shutdown and a 4-hour outage of the sender's relay, a sibling that had been offline repeated 20 of 20 later messages, once.
The same longer loss repeats an update on day 31. Neither happened before the repair of the regression (`TestKnownIssueOutageOfTheSendersRelayRepeatsChatToAClosedRelay`, for the chat). No fix was tried.
