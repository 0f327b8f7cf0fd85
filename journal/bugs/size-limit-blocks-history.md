# A relay's size limit kept a large file from a sibling

**Found by** an independent tester (a model), with Postfix at chatmail's default limit of 30 MiB. The history with a file of 19 MB was refused at each comparison.

**Cause.** History went in fragments only above 25 MiB, which is 47 MiB as mail. Our stock relay for tests allows 50 MiB, which hid that.

**Fix.** A refused history that is larger than one fragment goes in fragments. A lower fixed limit would have kept such files from siblings of earlier releases, which read no fragments.

**Test.** `TestSiblingGetsHistoryPastTheSizeLimitOfTheRelay`.

**Cost.** Such a file is uploaded twice.
