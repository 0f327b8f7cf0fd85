# An edit went to members who had joined after its message

**Found by** an independent test of groups: the new member's profile had the whole text.

**Cause.** An edit was addressed like a new message, and closed deliveries are deleted, so nothing said who had the original.

**Fix.** An outgoing group message keeps 8 bytes of each recipient's fingerprint, also on siblings. `FilterRecipients` gives an edit only to those, less any whose delivery was cancelled before a submission; that also covers a block and a cancelled one-to-one message. For a message of an earlier release, a member must be older than the message. Reactions and deletions still go to all members: they have none of the text, and a deletion must miss nobody.

**Test.** `TestEditGoesToNoLaterMember`, `TestEditGoesToNobodyWhoseMessageWasCancelled`.

**Cost.** 11 bytes per recipient in each own group message. An edit no longer counts as having brought the members' keys.
