# Regressions of the fixes to loss detection

**Found by** an independent tester (a model), on real processes.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Devices ahead of their relay lost local chat in its rollback | The period started on the relay's clock, before the gap | It is also judged with that start on the device's clock | `TestSiblingNoticesARollbackIfAllDevicesAreAheadOfTheRelay` |
| A fast sibling repeated local chat after a restart | Only a slow clock had a guard | Chat from after the gap on the relay's clock is kept | `TestFastSiblingRepeatsNoLocalChatAfterALosslessCrash` |
| A restart declared a working relay dead | The stored outage counted before any probe | The first failure resumes it | `TestLongOutageOutlastsRestartsUntilAnAnswer` |
| A short outage of a forward's target repeated an update | Any outage counted as a death | It takes the usual 10 minutes | `TestShortOutageOfAFormerTargetLosesNoForward` |
| An unidentified stock relay stored updates twice | An error discarded the confirmed slices | That happens only for a Vostok relay | `TestFirstFailureAtAnUnidentifiedServerKeepsTheResults` |

## Open

Two further finds are fixed: a [rollback of the user's own relay](own-relay-rollback-with-two-addresses.md), and the [restore of an earlier release](lost-periods-miss-a-restore.md).

- A forward's target that closes cleanly after the contact's next move can count as dead, which repeats the update. Undoing that rule would lose updates (`TestKnownIssueShutdownOfAForwardsTargetRepeatsAnUpdate`).

## A regression of the guard for fast clocks

A third tester (a model) lost local chat in the rollback of a slow relay. The guard takes the date of an attempt to be on that relay's clock, which is false if the second relay delivered the copy.
It now applies only to an account with one mailbox (`TestSiblingNoticesARollbackOfItsSlowRelay`). With two, a fast sibling again repeats the local chat that follows a restart
within its clock error (`TestKnownIssueFastSiblingWithTwoAddressesRepeatsLocalChat`): from its view the two cases are equal.
