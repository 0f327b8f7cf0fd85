# The repair of a list without a working address acted too often, and too seldom

**Found by** an independent tester (a model) in the fixes of K16 and K43, before any release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new device replaced a long-announced address during its relay's restart | Every device probed a merged list once, whenever it first saw it | Only a device that has saved a change does, and only while the list is not announced | `TestShortOutageRevertsNoMergeOnAThirdDevice` |
| Two removals, offline or concurrent, left only a dead third address | Only one change's addresses were candidates | All removals since the last addition are, if one of them was unverified or concurrent | `TestRemovalsThatLeaveOnlyADeadAddressAreUndone`. Its case with two devices passed before; the tester's run failed before and passes now. |
| A plain move forwarded nothing after an earlier `--no-forward` within that relay | Any hidden removal counted as leaving the relay | It counts only if no address remains there | `TestNoForwardWithinARelayLeavesItsLaterDrainForwarding` |
| The device of one conflicting removal first saw the merged list during a restart of its relay, and took the other address back | That a sibling had seen the list working was in that sibling's profile only | It is the optional field `is_verified` of the account state, which costs one write of the record | `TestShortOutageRevertsNoMergeThatASiblingHasVerified` |
| Another independent tester (a model): an unverified removal left only a dead address for good | A draining relay took the upload, and an announced list was not checked | A device whose check has had no result keeps checking | `TestUnverifiedRemovalIsUndoneAlthoughADrainingRelayHoldsIt` |

If no device has ever seen the list working, an outage cannot be told from a death. The device then takes the address back, because waiting could lose mail.
