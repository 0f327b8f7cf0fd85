# A linked device discarded mail from before a block

**Found by** an independent test of linked devices. With two addresses, the laptop read the block from one mailbox, and then discarded 6 earlier messages from the other. The phone had shown them.

**Cause.** Only the blocking device compared a mail's arrival with the block's time. The others relied on the order within one mailbox.

**Fix.** Every device makes that comparison. The arrival of the mail that announces the block limits the block's time.

**Rejected.** The first fix trusted the block's time unless it was in the device's future. An independent test with a fast clock showed the blocked contact's mail for as long as that clock was ahead. Letting a sibling's copy replace a discarded message would also spread mail from after the block.

**Tests.** `TestSiblingShowsMailFromBeforeABlockThatItReadsFirst`, `TestBlockUnderAFastClockDiscardsLaterMail`.

**Cost.** One state row per blocked contact, in accounts with several devices.
