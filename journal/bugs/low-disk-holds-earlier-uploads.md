# A low disk held back the updates of earlier releases

**Found by** an independent tester (a model). A relay that was upgraded with 200 MiB free released no update that dcdf494 or 7266670 had accepted.

**Cause.** Neither the conversion of an upload nor the release of an announcement used the disk's reserve.

**Fix.** Both use it, as the release of a current upload does.

**Test.** `TestUploadOfThePreviousReleaseIsReleasedOnALowDisk`, `TestAnnouncementIsReleasedOnALowDisk`.
