# A block in the account record overtook waiting mail

**Found by:** An independent tester (a model), on real processes. No release had the bug.

**Symptom:** A linked device discarded chat from before a block, and showed chat from before an unblocking.

**Cause:** A block from the account record was copied to the address book at once, out of order with the mailbox.

**Fix:** The copy is removed. The record decides only who gets an update. The address book follows the sibling's mail,
as in dcdf494.

**Test:** `TestBlockInTheAccountRecordDoesNotApplyToWaitingMail`.

**Cost:** Until that mail arrives, a sibling still sends chat to the contact, which shows its addresses.
