# A group's restored creator kept writing to a removed member

**Found by** an independent tester (a model), on real processes. The backup was from before anybody else had written, and the removal was over 60 days old, so no message named it.

**Cause.** A device that was absent for 60 days learns a removal from the omission. The absence counted from the last received message, and a creator had none.

**Fix.** It counts from the creation (`TestRestoredCreatorDropsAMemberWhoseRemovalItMissed`). There is no cost.

**Open.** A group that an earlier release created has no such time (`TestKnownIssueRestoredCreatorOfAnEarlierReleaseKeepsARemovedMember`).
Taking a missing time for an absence could [expel a valid member](quiet-group-expels-member.md), so we did not try it.
