# Group mail was addressed and composed from a later state

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A sibling resent a group message to a member who was blocked, or not yet added, when it was
written. A queued removal notice showed the removed member the later name and members.

**Cause:** The sibling derived the recipients from its own present group. Every message was composed from the
group at its submission.

**Fix:** Each group message has `Vostok-Recipient-Mask`, one bit per listed member, encrypted under a key that
only the sender's devices derive. It is always present and its size depends only on the group, so it reveals
neither a block nor a sibling. A removal notice stores the group with its row, on the siblings too, and every
submission uses that.

**Rejected:** A separate mail to the siblings would double the submissions and could be lost apart from the
message. Storing the group with every message would add a member list to each row, and other messages go only to
current members.

**Remaining:** A sibling on an earlier release ignores the mask. For its own messages the listed members count,
less those whom the receiving device has blocked. A notice that was queued before the upgrade has no stored
group.

**Tests:** `TestSiblingAdoptsOnlyTheRecipientsAtWriting`, `TestRemovalNoticeShowsNoLaterState`.

**Cost:** One optional header field of 28 bytes plus one bit per member, in base64.
