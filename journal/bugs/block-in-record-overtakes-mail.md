# A block in the account record overtook waiting mail

**Found by:** An independent tester (a model), on real processes. No release had the bug.

**Symptom:** A linked device discarded chat from before a block, and showed chat from before an unblocking.

**Cause:** A block from the account record was copied to the address book at once, out of order with the mailbox.

**First fix:** The copy was removed, so that the address book followed only the sibling's mail. Another independent tester (a model) showed
that this mail never comes to a restored sole device: it showed the contact as unblocked, chatted with them, and sent them no update.

**Fix:** The record decides at once who gets an update. `sync` and `run` copy its blocks to the address book after they have read a current mailbox.
It also decides at once who gets chat: the same tester showed that a queued message took the new address to the blocked contact. Copying the blocks before each
submission was tried for that, and a third tester (a model) showed that a `send` then discarded earlier mail in an unread mailbox (`TestSendAppliesNoBlockToUnreadMail`).

**Tests:** `TestBlockInTheAccountRecordDoesNotApplyToWaitingMail`, `TestBlockInTheAccountRecordReachesTheAddressBook`,
`TestQueuedMessageDoesNotGoToAContactWhomTheAccountRecordBlocks`.

**Cost:** Each review of deliveries reads the account state.
