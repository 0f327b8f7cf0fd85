# Gossip gave a blocked contact the address after `--retire-locator`

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Another Vostok member's next group message carried the new certificate, in three ways.

**Cause:** A restored device allowed gossip, because only the account record had the block. A delayed message from before the block allowed it too. And
the earlier certificate was pinned only in the groups that a member had at the retirement.

**Fix:** Whatever a device reveals follows the blocks of both the address book and the record. A message allows gossip only if it carries the newest certificate.
The pin is kept per contact, and also applies wherever somebody else brings the user and that contact into one group.

**Limit:** A contact who adds the mover to a group themselves, or who never had the earlier certificate, passes the address on (M20).

**Tests:** `TestGossipRevealsNoHiddenAddress`.

**Cost:** One read of the account state per group message. In a later group, a member with an outdated address learns the new one only when its owner writes there.

**Found in the review of this fix,** by another tester (a model): every later group pinned the retired certificate, even if the mover had created it, so a new member
wrote to a dead address. No pin now applies if the message that introduces the mover allows gossip, or comes from another member with the mover's new address
(`TestLaterGroupGossipsAnAddressThatItsCreatorHasShared`). From reading, and without a test: a blocked sender's outdated message, and a change that waited for its author's addition, allow no gossip either.

**Open,** found by an independent tester (a model). `FindPinForNewMember` judges by the listed address, not by the gossiped certificate, so a group that Delta Chat creates, or one
after `address add`, gossips the retired address. This fix caused that. Older: `pinInGroups` pins after a message during the hold has allowed gossip, and a new contact has no pin.
