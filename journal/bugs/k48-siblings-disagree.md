# Siblings never agreed on edits, revocations and discarded mail

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A restored device lacked a revocation or an expired edit. A device that was upgraded late showed
amendments as text. An amendment whose recipient was blocked reached no sibling. A discarded message returned
through the comparison. [Contact deletions](k13-wrong-clock-erases-messages.md) have their own entry.

**Cause:** An item covered a message's ID and a contact's list version, but neither text nor certificate. A row
whose deliveries were all cancelled failed before its copy was sent. A discarded message left no row.

**Fix:** Digests and inventories have a second set of items, `revisions`, for certificates, addresses and
amendments. History carries differing messages without their files, and the receiver applies them as amendments.
An amendment stays queued until the siblings have it, with an empty recipient mask. A blocked contact's message
leaves a tombstone.

**Rejected:** Changing the existing items would make every row differ from an earlier release's, and resend the
history daily. The revisions of edited messages are not in the digest, because a local deletion would keep it
different for good; a device that has missed an amendment lacks its row, which starts the comparison.

**Remaining:** A reaction that 7266670 stored as text is converted only when another difference starts a
comparison.

**Tests:** `TestLateSiblingGetsARevocationAndAnExpiredEdit`,
`TestAmendmentThatAnEarlierReleaseShowsAsTextIsApplied`, `TestAmendmentForABlockedContactReachesOnlySiblings`,
`TestDiscardedMessageDoesNotReturnThroughASibling`. Three of them also check that the next comparison is one
mail.

**Cost:** Optional fields. An inventory grows by 8 bytes per contact, amendment and amended message.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ:
The tombstone of a blocked contact's message kept a sibling from ever getting one that had overtaken the
unblocking. Once the contact is unblocked, the comparison treats such a message as missing
(`TestMessageThatOvertakesAnUnblockReachesTheSibling`). One that a sibling read before the block then returns
too.
