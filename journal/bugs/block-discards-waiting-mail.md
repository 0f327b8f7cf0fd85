# A block discarded waiting mail that the siblings applied

**Found by:** An independent tester's (a model's) fuzzer, on real processes.

**Symptom:** Bob deleted a message for everyone, and the laptop blocked him before its next fetch. The laptop kept showing the message, and the phone did not. A waiting text showed only on the phone.

**Cause:** A block applies at once on its device, and in the mailbox's order on the others. Also, history dropped the `discarded` mark of a tombstone, so a restored
device did not get the message from a sibling after an unblocking.

**Fix:** On a device with siblings, `contact block` fetches first (`BlockAfterRefresh`). History keeps the mark.

**Open:** A block without that fetch, offline or through `Block` (`TestKnownIssueOfflineBlockDiscardsMailThatSiblingsShow`). Mail that arrives between the fetch and the block's
mail to the siblings differs too. Judging by the arrival time would let a fast clock show mail from after the block, and a sibling's history would spread whatever an outdated device has shown. Neither was built.

**Tests:** `TestSiblingsAgreeOnMailThatPrecedesABlock`, `TestMessageReplacesADiscardFromHistoryAfterAnUnblock`.

**Cost:** One more fetch per `contact block` on a device with siblings, limited to 10 seconds.
