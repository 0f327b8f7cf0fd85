# After 60 quiet days, one message expelled a member whom its sender had not heard of

**Found by:** An independent tester (a model), on real processes. dcdf494 has it.

**Symptom:** Two members each added somebody at once, so one new member did not know the other. His first message after 61 days made everybody drop her, without a notice.

**Cause:** A device without a message for 60 days took an omission for a removal that it had missed. In a quiet group that holds for all members, so nobody restored the entry.

**Fix:** If the device has the last message that the sender had seen, and that is over 60 days old too, it has missed nothing, and an omission removes nobody.
Dropping the rule would let a device that was really absent write to removed members.

**Limits:** If a sender has deleted the notice of a removal and all later messages, an absent device keeps that member until a reply names them as removed
(`TestKnownIssueDeletedNoticeHidesARemovalFromAnAbsentMember`).
A message without `References` is judged as before (`TestKnownIssueMessageWithoutReferencesExpelsAMemberOfAQuietGroup`).

**Test:** `TestOmissionRemovesAMemberOnlyAfterMissedMessages`.

**Cost:** One search for the ancestors of the first message after 60 days.

**Found in the review of this fix,** by an independent tester (a model): having the sender's last message does not prove having a removal's notice. A member who joined during a removal
kept the removed member, for good if that was a creator who uses Delta Chat, whose timestamp 0 no reply contradicts. In a quiet group an omission now removes two kinds of entry:
those with the timestamp 0 (`TestOmissionRemovesAnEntryWithoutTimestampInAQuietGroup`), and those that the same sender brought and that are no newer than the user's own
(`TestOmissionByTheSenderOfAnEntryRemovesItInAQuietGroup`). Newer ones stay, because a restored sender may lack them. The omitting sender in the first test is therefore no longer the creator.

**Open,** until a reply names the member as removed: another member writes first (`TestKnownIssueNewMemberOfAQuietGroupKeepsARemovedMember`), or the sender has blocked the remover
(`TestKnownIssueBlockedRemoverHidesARemovalFromAnAbsentMember`). dcdf494 passes the first. The fix was not undone, because the expulsion lost mail and did not end by itself.

**Found in the last review,** by an independent tester (a model): the user's own entry has the date of their *latest* addition. If they had left and were added again, a restored or absent
sender expelled a member who had joined in between, for good in a group of three. dcdf494 has that too. The entry must now also be no newer than the last message that the sender had seen
(`TestOmissionOfAMemberAddedAfterTheSendersLastMessageRemovesNobody`).

**Open,** from the same tester, both also in dcdf494, and both after a restore and 60 quiet days. A member whom somebody else added just before the user passes the new condition too, although the sender's backup
lacks that notice (`TestKnownIssueRestoredSenderExpelsAConcurrentlyAddedMember`). And a member whom a clock over 10 minutes fast has added is stored with the timestamp 0, like Delta Chat's creator
(`TestKnownIssueRestoredSenderExpelsAMemberAddedByAFastClock`). Not tried for the second: also requiring that the entry has no `IgnoredTimestamp`.

A further tester (a model) showed that the last amendment gives the listed leak two more triggers, which `dcdf494` lacks: a second addition with a restored sender, and a slow clock with a missing parent message.
We kept it, since the leak ends once a member who knows of the removal writes, and the expulsion did not end.
