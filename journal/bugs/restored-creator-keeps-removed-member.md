# A group's restored creator keeps writing to a removed member

**Found by** an independent tester (a model), on real processes. The backup was from before anybody else had written, and the removal was over 60 days old, so no message named it.

**Cause.** A device that was absent for 60 days learns a removal from the omission. The absence counted from the last received message, and a creator had none.

**Tried and undone** (2914d00). We counted the absence from the creation. A second tester (a model) showed that a creator who alone writes in a group then
[expels a valid member](quiet-group-expels-member.md) for good, once a member who has missed her addition and deleted the earlier messages answers. That is worse.

**Test.** `TestKnownIssueRestoredCreatorKeepsARemovedMember`.
