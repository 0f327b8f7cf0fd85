# Splitting copied profiles locked out an original, added devices and warned falsely

**Found by:** An independent tester (a model), in the review of [that fix](copied-profile-splits-mail.md).

| Symptom | Cause | Fix |
|---|---|---|
| An original on dcdf494 stopped as removed | The copy marked the shared ID as unlinked, and only this release links itself again | The copy marks nothing: a successor alone ends the link, for releases that know of successors. When the relay shows a new acknowledgement by the shared ID, the successor links it again and starts a comparison. |
| Each further rollback to one state added a device | A profile that found a successor took itself for the original | The successor records the cursor that revealed the copy. The original has stored that mail. A profile that has not succeeds the last successor, which links itself again if it still exists. |
| A cursor that an earlier release had reset caused a warning | An empty cursor looks like that of a copy | The profile still takes a new ID, but silently if it has received mail and the cursor is empty. A real copy causes the warning when it is linked again. |

**Rejected:** Keeping the shared ID linked for upgraded profiles makes the relay keep all mail for 180 days after their first rollback. Ignoring empty cursors hides real copies.

**Tests:** `TestOriginalOnAnEarlierReleaseBecomesASiblingOfItsCopy` (with dcdf494's binary), `TestRepeatedRollbackAddsNoDevice`,
`TestCursorThatAnEarlierReleaseResetCausesNoWarning`. `TestThreeCopiesOfAProfileBecomeSiblings` guards against taking a third copy for a rollback.
The tester's script and its control pass.

**Cost:** The optional field `shared_cursor`. One read of the account record at a login whose relay does not list the device.
After a rollback, a sibling on an earlier release lists the shared ID until it is upgraded, and may make a relay keep mail for it.

**Found in the review of this fix,** by another tester (a model): a relay that returned to a disk from before the split showed the shared ID's old cursor, which linked an unused device.
We let the device repeat its links instead if the relay lacked its own link.

**Open:** An original on 7266670 is linked again only once it fetches a mail before its copy does, and until then gets none
(`TestKnownIssueOriginalOnTheFirstReleaseGetsNoMailBesideItsCopy`). That was so before copies were split. Without an acknowledgement it looks like a rollback; see the rejected option.

**Undone.** Taking a missing own link for a relay's rollback let a removed copy unlink the original and delete its mail, as an independent tester (a model) showed
(`TestRemovedCopyDeletesNoMailOfTheOriginal`). The unused device is the smaller fault: `TestKnownIssueRelayRollbackLinksASucceededID`.
