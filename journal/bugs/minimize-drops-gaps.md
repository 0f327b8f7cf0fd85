# `relay minimize` dropped the gaps, so a loss went unnoticed

**Found by** an independent tester (a model). A restored backup was minimized, and a sibling without the ticket did not repeat the chat that the restore had lost.

**Cause.** The minimal store had accounts and no reading of the clock, so it started without any gap.

**Fix.** It gets the original's reading. Its own new epoch counts as a loss only if the original had not run since a restore.

**Test.** `TestMinimalRelayReportsALossOnlyIfItsOriginalHadOne`. **Cost.** None.
