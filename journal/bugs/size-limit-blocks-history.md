# A relay's size limit keeps a large file from a sibling

**Found by** an independent tester (a model), with Postfix at chatmail's default limit of 30 MiB. The history with a file of 19 MB was refused at each comparison.

**Cause.** History went in fragments only above 25 MiB, which is 47 MiB as mail. Our stock relay for tests allows 50 MiB, which hid that.

**Tried and undone** (0d856ce). A refused history went in fragments. A second tester (a model) showed that a sibling of `dcdf494`, which reads no fragments, then got none of the later history,
and that the daily repeats filled the stock mailbox until new chat bounced. A fix has to know whether the sibling reads fragments.

**Test.** `TestKnownIssueSiblingLacksHistoryPastTheSizeLimitOfTheRelay`.
