# A linked device discarded mail from before a block

**Found by** an independent test of linked devices. With two addresses, the laptop read the block from one mailbox, and then discarded 6 earlier messages from the other. The phone had shown them.

**Cause.** Only the blocking device compared a mail's arrival with the block's time. The others relied on the order within one mailbox.

**Fix.** Every device makes that comparison, unless the block's time is in its own future.

**Rejected.** Letting a sibling's copy replace a discarded message would also spread mail from after the block.

**Test.** `TestSiblingShowsMailFromBeforeABlockThatItReadsFirst`.

**Cost.** If the blocking device's clock is ahead, a sibling that stays offline until that time shows the mail from in between.
