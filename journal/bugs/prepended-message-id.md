# A replay with a prepended `Message-ID` was stored again

**Found by** an independent tester (a model): six copies after five anonymous replays.

**Cause.** The deduplication key took the first such field, and a DKIM signature covers the last.

**Fix.** It takes the last. Refusing a second field could lose mail that is accepted today.

**Test.** `TestPrependedMessageIDKeepsTheDeduplicationKey`. **Cost.** None.

The load generators of `test/bounds` and `test/imapload` made distinct mail in just this way. They now send one field.
