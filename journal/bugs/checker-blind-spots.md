# The checker could hide faults

**Found by** a review of the checks by models that had not written them.

| Blind spot | Now | Shown by |
|---|---|---|
| The messages of a set were counted only within one upload | The session keys of the fetched copies count them over all uploads | `set-split-over-two-uploads`, `one-contact-per-chunk` |
| Virtual time made no `forwarding` check | Mail that is first fetched 30 minutes after its forward could start needs a copy in a current mailbox: 52 checks in 1,000 seeds | `chat-stays-in-removed-mailbox` |
| A contact who was blocked during a run could get anything | Without a fault, no update may arrive 3 minutes after the block | `holder-ignores-blocks` |
| An outage of 3 minutes exempted a repeat or second set | The documented 6 minutes. On a fast clock it is still 3, because timeouts keep real time. A test forbids a repeat after a holder has been stopped for 10 minutes. | `TestOnlyDocumentedLimitsExemptASurplus`, `TestStoppedHolderCausesNoRepeatBeforeTheTakeover` |
| A contact whom the mover first saw after day 30 was owed nothing, even if they had written to the removed address before | They are owed the list. This had hidden a bug of the product (seed 16). | `TestSecondContact` |
| Any `move --now` that changed nothing allowed a further set | Only one within a burst | The same test of exemptions |
| Deliveries could end as missing under causes that the final phase ends | The soak reports them as `final_phase`. All 5 in the first 500 seeds were users without a surviving record relay, which is now a cause of its own. | Those seeds |
| `change_published_late` also covers a device that returns in time | A test forbids that second set | `TestInterruptedChangeThatResumesInTimeCostsNoSecondSet` |
| A crash between two uploads passed as `update_late_sender_offline`, even if `status` said `queued` | After the step `status` has read such a state, both uploads are owed. The generator does not use that step. | `queued-without-a-standby` |
| Two copies in one mailbox were allowed if the contact removed a second address at any later time | Only if that was before the last copy arrived | `TestCopiesAreMergedOnlyAfterARemoval` |
| A step of a holder's clock exempted a second set even after the first had arrived | Only a step before that | `TestBudgetAndRepeats` |

The generator now also makes domains leave DNS, second losses on one relay, blocks during a hold, changes at its end, senders who stay away past day 30,
and networks without record relays. With the earlier generator and checker, 0 of 600 fresh seeds failed; the first run with the new ones failed 15 of 500, of which
two were bugs of the product.

Our first count of messages allowed no second upload at all. It failed 4 of those 500 seeds, in which a device uploaded a pending contact again after a long outage.
That is now counted as `sets_split_by_failover`. Our first planted bug made chunks of one contact, and had no effect: the device merges them before the upload.

Copies for two addresses that drains forward into one mailbox are still allowed, because mailboxes do not deduplicate.
