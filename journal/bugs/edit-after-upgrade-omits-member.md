# The edit of an earlier release's message omitted a member who was added in the same second

**Found by** an independent test of upgrades: add a member and greet them with `013c8072`, upgrade, and edit the greeting.

**Cause.** Such a message has no stored recipients, so they are derived from the times of the additions. Those have whole seconds, and a tie counted as a later addition.

**Fix.** A tie counts as later only if a notice that may be the addition was stored after the message.

**Test.** `TestEditOfAnEarlierReleasesMessageFollowsTheOrderWithinASecond`.

**Cost.** The edit of such a message reads the rows of its chat.
