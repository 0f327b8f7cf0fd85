# `relay minimize` did not mention held updates

**Found by** an independent tester (a model). An upload waited for a contact's relay that was down, and the command left it behind without a word.

**Cause.** It counted only the queue, and a holder keeps such recipients outside it.

**Fix.** It also counts the unfinished relay changes, as `relay status` does.

**Test.** `TestMinimizeReportsUnfinishedRelayChanges`.
