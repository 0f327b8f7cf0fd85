# Tests that failed now and then

**Found by** repeating each test up to 1,000 times on an overloaded machine, with and without `-race`.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestPurgeAndBlockRefuseWhatIsQueued` | 18 of 718 | If the refusal ended before the restart, nothing watched the blocked domain | The test asks for the domain, as a device does |
| `TestSurvivorsAgreeOnLostHostsAndExchangeEvents` | 1 of 8 | Another process took a lost host's port | `testnet.ReservePort` |
| `TestGuaranteesHoldUnderFaults` | Once, in CI under load | Not traced. We infer a second set that shared the first one's session key. | Only a holder that finishes a set shares its key |

**Open.** Two expected failures do not show their bug in every run, which fails only the strict mode: the schedule `immediate-move-beside-sibling-change`
without the overlay, and `TestKnownIssueFirstReplyAfterAnUpgradeTurnsOffDeltaChatsTimer`.
