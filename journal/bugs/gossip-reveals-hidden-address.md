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

**Found in the next review,** by an independent tester (a model): `FindPinForNewMember` judged by the listed address. Delta Chat lists a retired address beside the new
certificate, and a later `address add` changes the first address, so such groups gossiped the dead one. A group that was given the current locator can look up every later
address, so a pin hides nothing from it. No pin now applies if the introducing message gossips a certificate with that locator, which nobody can forge
(`TestLaterGroupGossipsALocatorThatItsCreatorHasShared`, `TestGossipOfAnEarlierLocatorKeepsThePin`). Rejected: ending a pin at any member's gossip, because that member may have blocked the same contact.
A creator who has only the retired certificate looks like the blocked contact. The pin then stays until the mover writes: a leak cannot be undone, and that message ends the pin.

The same tester found that a message which both announced the retirement and allowed gossip left a pin, because the sender's certificate was merged last. It is now merged first, and the
permission holds while its locator is current (`TestMessageThatAnnouncesARetirementAllowsGossip`). dcdf494 has that bug.

Found by reading: a member whom the mover had added stored her new address with the pin, and listed it in notices of removals, which use the stored addresses.
A pin now also sets that address (`TestRemovalNoticeNamesNoHiddenAddress`).

**Open:** a new contact whom the mover adds never had the earlier certificate, and gossips the new one (`TestKnownIssueNewContactGossipsAHiddenAddress`). Not attempted in code.
A missing `Vostok-Allows-Gossip` only says that some member is blocked. Withholding the key for that would delay new members' mail to everybody who has blocked a member.
A fix needs a new header, and a member entry that has neither key nor address, which Delta Chat must accept too.

**Found in the last review,** by an independent tester (a model): a mover who had not heard of a blocked contact's addition allowed gossip, and the next reply gave that contact her address.
The permission now counts only if the message knows every current member that the receiver has (`TestMessageThatOmitsAMemberAllowsNoGossip`). That costs one more read of the group per message.
By reading, an addition that reaches the receiver after the permission finds no pin, like any later addition.

**Open:** dcdf494 stored the hidden address beside a pin, or no pin, for a new group. After the upgrade, a notice of a removal or the gossip reveals it
(`TestKnownIssuePinOfAnEarlierReleaseKeepsTheHiddenAddress` shows the first). No fix was attempted: it needs a migration, and in the second case the earlier certificate may be gone.

**Open,** from an independent tester (a model) who reviewed the condition that a permission knows every member. No fix was attempted for either.

- The condition covers only the members that the receiver has at that moment, and the pin ends for good. If the permission overtakes the blocked contact's addition, the next reply reveals the address
  (`TestKnownIssueGossipPermissionOvertakesTheAdditionOfABlockedContact`). dcdf494 passes the tester's script, so this is a regression, though older than the condition.
- The pin also stays if the unknown member is not blocked. That member gets the retired address until the mover writes again (`TestKnownIssuePinHidesAMoverFromAConcurrentlyAddedMember`).
  Vostok then repeats what it sent there, and Delta Chat does not. This is the condition's cost: the receiver cannot tell whom the mover has blocked. dcdf494 has it too.
