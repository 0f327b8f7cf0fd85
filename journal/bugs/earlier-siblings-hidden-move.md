# Later moves omitted a contact whom an earlier release had taken along

**Found by** an independent test of mixed devices. A stranger wrote, and a sibling on `013c8072` then retired the locator. The upgraded device read that message afterwards, and hid all later lists from its author.

**Cause.** That release does not tell its siblings which contacts it takes along.

**Fix.** A contact to whom an update was delivered is approved as of that version, unless they were ever deleted. Dating the message by its arrival alone would let a slow relay clock reveal a hidden address.

**Test.** `TestContactWhomASiblingsHiddenMoveHasReachedGetsLaterMoves`. **Cost.** With siblings and a retired locator, one HMAC per address of each ineligible contact per reconciliation.
