# A contact who moved during the release got one update twice

**Found by** `test/faults`, which failed once in CI with `no_repeats`. That run's logs were lost. Under CPU contention, 3 of the first 24 runs of
`scenarios/faults` showed a repeat, and so did 3 of about 300 schedules in virtual time that imitate the CI run: a contact leaves a relay that is
down for minutes and then restarts several times, and that relay also holds the mover's updates. Traces of the uploads, rounds and queries gave
nine causes. The first three need only one device, and fit the CI run; which of them it was is unknown.

In each, one holder sends to the contact's former address, whose drain forwards the update, and another to the new one.

| Cause | Fix | Test |
|---|---|---|
| A new address that was uploaded under an earlier burst had no redirect, so its holder sent although a returning holder had reached the former one. | It has a redirect. | `silent-holder-of-an-earlier-burst-returns.txt` |
| A sync counted the outage of the former relay from the release, although the update had arrived there much later. | It counts from the last listing that still held the address, or from the last progress of an open upload. A device that first sees a finished upload still counts from the release. | `late-delivery-waits-for-its-forward.txt`, `sibling-waits-for-the-forward-of-a-late-delivery.txt` |
| Without a receipt, the device did not wait for a former relay that was down. | A delivered former address counts like a receipt. | `repeat-without-a-receipt-overtakes-a-forward.txt` |
| No redirect covered a silent relay whose upload the device had not seen, or a former relay that counted as dead and then returned. All former relays that were down shared one, which a dead one among them kept from being met. | Both have a redirect, and each such relay has its own. | `unseen-holder-sends-to-a-former-address.txt`, `TestEachFormerRelayThatIsDownOrDeadHasItsOwnRedirect` |
| An open attempt was given up if any holder listed its relay as dead. This one was found by reading. | The holder of the attempt decides. | `TestOpenAttemptIsAwaitedAlthoughAnotherHolderListsItsRelayAsDead` |
| A sibling had just raised the revision. The holder added the new address, and ignored the outranked list that skipped the former one. | That is a conflict. | `TestConditionalUploadIsRefusedIfItsSkipListIsOutranked` |
| A device that had missed the contact's move uploaded on a listing from before its sibling's upload, and outranked the sibling's list. | With siblings every upload is conditional, and a conflict adopts the replaced addresses. | `TestUploadOfADeviceWithSiblingsIsConditional`, `TestConflictAdoptsTheAddressesThatASiblingHasReplaced` |
| After a conflict, the device planned again with its earlier address book and the earlier listings of the other holders, and lifted a sibling's skip. | It reads all of them again. | `TestAddressThatAContactLeavesBeforeAConflictIsNotUploaded` |
| Two devices skipped different addresses at once, and one list prevailed. The other device did not repeat its skip, because the new address had meanwhile got the update. | A former address is skipped for as long as a holder has it. | `TestFormerAddressIsSkippedAfterTheNewOneIsDelivered` |

**Cost.** None without faults. A repeat after a former relay's death can start up to 10 minutes later. A holder learns which new addresses belong to the
contacts who have left one relay that is down; before, those of all such relays shared a redirect.
