# A removal from a group was lost or undone

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A removed member kept reading the group if the notice expired unsent, if the addition came from a
fast clock, if an older join request was still waiting, or if the remover was blocked.

**Cause:** Changes expired like text. A timestamp from the future was replaced by the local time, so the next
change was dated before the one that it replaced. A join request was answered in the middle of the mailbox and
dated then. A blocked sender's view was discarded with the text.

**Fix:** Changes of a group never expire. An announced change keeps its timestamp, and a device dates its own
change above every timestamp that it has seen for that entry. Delta Chat dates by its own clock, so an announced
removal or renaming also wins if `References` leads to a message that is as recent as the stored entry.

A join request is stored, and answered once the mailbox is read, if its link is still valid. The addition is
dated at the request's arrival, so it also loses against a removal in transit. A removal that comes from a
sibling's history withdraws the link too. A blocked member's removals apply, and their additions and renamings
do not.

**Rejected:** Dating the admission at the request alone would compare a relay's clock with the remover's.

**Tests:** `TestQueuedRemovalDoesNotExpire`, `TestChangeOutlastsAnEarlierOneByAFastClock`,
`TestRemovalThatReferencesTheAdditionWinsWithAnEarlierDate`, `TestJoinRequestDoesNotUndoALaterRemoval`,
`TestRemovalByABlockedMemberApplies`.

**Cost:** A removal that is raised above a future timestamp spreads only by its notice until that time comes, so
a member who was added concurrently learns of it late. Optional `origin` fields in a stored group.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ:
Delta Chat clamps a future timestamp and dates its removal just above that, and renames under the future
timestamp; both now win through `References` (`TestDeltaChatsChangesFollowAFastClock`). An entry up to 10
minutes above a stored future one now counts without its notice
(`TestRemovalAboveAFutureTimestampSpreadsWithoutItsNotice`). A blocked member can undo their own removal of
somebody (`TestBlockedMemberUndoesTheirRemoval`).

**Open,** from an independent tester (a model): a regression from dcdf494. `replacesEntry` takes any stored timestamp above the device's clock for one from the future. A member whose clock is 60 seconds slow
therefore dates a delayed removal above a later addition, and spreads that. The removed member is not told (`TestKnownIssueSlowClockLetsAnEarlierRemovalUndoAnAddition`).

**Tried, and not kept:** `latest > now+maxClockSkew`. That test and the tester's script then pass, as do all other tests of `group` and the engine's tests that match
`Group|Member|Remov|Clock|Join|Addition`. The rest, including those against Delta Chat, were not run. It came too late for a review, and by reading it has a cost that none of those tests shows: after an addition by a clock
up to 10 minutes fast, a removal with a lower timestamp, as from Delta Chat or an earlier release, wins only through `References`. A clock over 10 minutes slow would still have the bug.
