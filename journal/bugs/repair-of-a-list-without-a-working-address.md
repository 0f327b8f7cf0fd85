# The repair of a list without a working address acted too often, and too seldom

**Found by** an independent tester (a model) in the fixes of K16 and K43, before any release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new device replaced a long-announced address during its relay's restart | Every device probed a merged list once, whenever it first saw it | Only a device that has saved a change does, and only while the list is not announced | `TestShortOutageRevertsNoMergeOnAThirdDevice` |
| Two removals, offline or concurrent, left only a dead third address | Only one change's addresses were candidates | All removals since the last addition are, if one of them was unverified or concurrent | `TestRemovalsThatLeaveOnlyADeadAddressAreUndone`. Its case with two devices passed before; the tester's run failed before and passes now. |
| A plain move forwarded nothing after an earlier `--no-forward` within that relay | Any hidden removal counted as leaving the relay | It counts only if no address remains there | `TestNoForwardWithinARelayLeavesItsLaterDrainForwarding` |

**Remaining.** A device that has once saved a change, and that first sees a merged list during its relay's outage and before the
account has a summary of that version, still takes a removed address back.
