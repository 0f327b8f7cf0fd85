# Tests that failed now and then

**Found by** repeating each test up to 1,000 times on an overloaded machine, with and without `-race`.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestPurgeAndBlockRefuseWhatIsQueued` | 18 of 718 | If the refusal ended before the restart, nothing watched the blocked domain | The test asks for the domain, as a device does |
| `TestSurvivorsAgreeOnLostHostsAndExchangeEvents` | 1 of 8 | Another process took a lost host's port | `testnet.ReservePort` |
| `TestGuaranteesHoldUnderFaults` | Once, in CI under load | Not traced. We infer a second set that shared the first one's session key. | Only a holder that finishes a set shares its key |

The schedule `immediate-move-beside-sibling-change` depended on a race of milliseconds, and sometimes passed without the overlay. One device
now has a latency of 1.5 seconds, and the other saves within it. 100 of 100 runs show the bug.

**Open.** One expected failure does not show its bug in every run, which fails only the strict mode:
`TestKnownIssueFirstReplyAfterAnUpgradeTurnsOffDeltaChatsTimer`.

`TestLargeEntryOnSlowLinksCausesNoElection` failed once with the race detector on an overloaded machine. The test's slow link returned 0 bytes when a
deadline interrupted a partial write, so the node took a link that made progress for a silent one. It now returns the count, as TCP does.

`TestRunningSiblingLearnsOfAMoveOffADeadRelay` failed once on that machine, after 34 seconds: the sibling uploaded too. It does so by design if the
upload is missing after 30 seconds, or in its first pass. We infer one of these. 990 further runs passed, 310 of them with delayed requests, and we changed nothing.
It failed again, after 42 seconds. The duration was a false lead: under the same load, passing runs take 13 to 62 seconds. The test started `Run` without
waiting for its first pass, which is forced, and which uploads if it falls between the mover's record write and the mover's upload. The test now orders the
sibling's requests for uploads after the move. `TestWatchedWriteLeavesTheUploadToTheSibling` checks the 30 seconds without any concurrency.

`TestDeltaChatWithDefaultSettingsShowsNoticesAfterSubscribing` timed out once, and the cause was in the relay. A message that arrived during a `SELECT` was reported
as a second `EXISTS` in that response, after `UIDNEXT`. The core compares only `UIDNEXT` there, so it entered `IDLE` and got no further report. The response now
reports no later message. `TestSelectReportsNoMessageBeyondItsNextUID` failed 9 of 10 runs without the fix.

`TestLargestFileArrivesIntact` exceeded a wait of one minute under the race detector. It took 142 seconds beside the other tests of its process, and 42 in a process of
its own on a loaded machine. CI now runs the tests with large files one at a time, with the race detector and the same limits.

`TestFormerRelayKeepsItsIdentity` failed once with the race detector, and in 7 of 10 parallel runs on 2 cores. A sync gives a relay that failed last time one second of real time,
which had to cover the proof of its identity and an Argon2 login. That is by design: once an hour the relay gets the whole timeout. The test now advances the clock to that sync,
and again requires the drain after one. The trace also showed two bugs. Even the hourly sync gave the proof only 3 seconds to connect, so a slower former relay was never fetched
(`TestSlowFormerRelayGetsTheWholeTimeoutForItsProofOncePerInterval`). And the Argon2 login that follows the proof of a returned relay had 3 seconds; it now has 15.

`TestAddressRetiresAfterThirtyDaysAndKeepsUnfetchedMail` failed in 13 of 400 parallel runs on 3 cores. The test lets 29 days pass and stops the relay. The save of the expiry clock
was still waiting for a shared commit, the stop cancelled it, and the relay resumed without those days. A stop now finishes a save that is due, for up to 2 seconds.
`TestStopFinishesASaveThatIsDue` shows it, and 400 further runs passed.

`TestWitnessesSealASnapshotFromAfterAnUndoneMinimization` failed in 5 of 90 runs on 2 cores. It did not wait for the generation of one restart, so its wait for the minimal relay's
generation could end at that one. It now waits for both, and 180 runs passed.
