# Fragments for an earlier release filled the mailbox

**Found by** an independent tester (a model), on a stock relay. A sibling on `dcdf494` had missed a file of over 25 MiB, and the user's mailbox grew by 48 MiB a day.

**Cause.** That release discards fragments, so each comparison found the same gap and sent them again.

**Fix.** An inventory without `revisions` is from such a release, and is answered without fragments. The sibling gets the file after its upgrade.

**Test.** `TestSiblingOfAnEarlierReleaseGetsNoFragments`. There is no cost.
