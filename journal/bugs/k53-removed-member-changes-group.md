# A removed member changed the group, and one invalid key stopped its mail

**Found by:** Independent testers (models), on real processes. The order of future timestamps was a known limit.

**Symptom:** A removed member renamed the group and removed another through somebody whom both sides added. A
subkey with an invalid point failed a message for all members. Two changes with future timestamps applied in
their order of arrival.

**Cause:** A device sent its queued changes after it had learned of its removal, and nobody could take back a
change that was accepted before the removal arrived. A key counted as usable without a trial.

**Fix:** A device that was removed sends no queued change. Each entry records the member who brought it. When
that member's removal arrives, the entries that only they have sent, and that are dated from the removal on,
return to the remover's values. A key is usable once an encryption to it has succeeded. Announced changes keep
their timestamps, which order them.

**Rejected:** Reverting everything that the remover had not seen would undo a valid earlier removal.

**Remaining:** A change that another member has already passed on stays. If two members remove each other
concurrently, each device follows the notice that it gets first. A member who joins after `--retire-locator`
still gets the earlier address, by design.

**Tests:** `TestRemovedMemberSendsNoQueuedChange`, `TestChangeAfterARemovalIsRevertedWhenTheRemovalArrives`,
`TestInvalidKeyOfOneMemberBlocksNoOther`, `TestAnnouncementsFromTheFutureApplyInEitherOrder`.

**Cost:** One more key encryption per recipient and process.

**Found in the review of this fix,** by another tester (a model), and replacing the above where they differ: A
member whose addition was reverted was never told, and kept writing to the removed member. Each device that
reverts it was made to send them a notice. Changes that the user had
queued before their own removal stayed in their state, and applied silently after a new addition; they are
reverted too (`TestOwnRemovalRevertsEarlierUnsentChanges`).

**Found in the review of the repairs,** by another tester (a model), and replacing the above where they differ:
The notice was a real removal. It expelled a member whom somebody else had validly added, and withdrew newer links.
Both the notice and the reversal of another member's addition of a new member are undone. The new member stays, as in
dcdf494, and learns of the removal from the next message (`TestAdditionConcurrentWithItsAuthorsRemovalConverges`).
