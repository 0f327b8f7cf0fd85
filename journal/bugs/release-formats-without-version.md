# Three formats changed without a new version

**Found by** a review of 26255ff against dcdf494 (a model), before any release had the change.

**How it showed.** On six real relays of both commits, with eight movers of both: an upload that dcdf494 held
during its upgrade was never sent (2 of 2), and a dcdf494 holder sent a new client's update to a blocked contact (2 of 3).

**Cause.** 26255ff changed three layouts and left each at version 1.

| Format | Change | Fix |
|---|---|---|
| Release record | A longer fixed field, so each side read the other's tags at the wrong offset | The layout of dcdf494, and a versioned extension where that release expects padding |
| Upload row and its blobs | New fields, and a blob from which the queue sends | Row version 2. Version 1 is read, and its next write converts it. |
| Binary record request | `known_sequence`, which dcdf494 took for the next operation's flags | Version 2 for such a request; dcdf494 refuses it and gets JSON |

The changes in `internal/api` were optional JSON fields, and needed nothing.

**Rejected.** Version 2 of the release record: a dcdf494 holder refuses an upload whose record it cannot open, and
would miss its blocks. Converting all uploads at the start: it needs disk space, so a nearly full relay would not
have started, and it missed that a group had up to 1,536 recipients where the queue now takes 1,000.

**Tests**, on bytes that dcdf494 wrote: `TestReleaseRecordIsCompatibleWithThePreviousRelease`,
`TestUploadOfThePreviousReleaseIsSentOnce`, `TestUploadOfThePreviousReleaseSurvivesANewerUpload`. Also
`TestKnownSequenceNeedsBinaryVersion2`. In the mixed run all eight movers then sent one update, and none to the blocked contact.

**Cost.** 40 bytes of the release record for each earlier version. A dcdf494 record relay gets JSON from new holders.
