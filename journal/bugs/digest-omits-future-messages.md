# A sibling lacks a message that is dated in the future

**Found by** `scenarios/faults`, seed 2027010912. A device whose clock was a year ahead sent a message, and its relay died before the sibling had fetched the copy.
Both devices then compared, and the sibling still lacked the message. The recipient had it. **Not fixed.**

**Cause.** A digest covers only the messages that are dated before it (`computeDigest`), so the digests are equal. `listMissing` leaves such a message out too.

**Not tried.** Both could leave out only the messages that are dated shortly after the comparison. The digests of earlier releases would then differ while such a message exists.

**Test.** `sibling-misses-a-message-dated-in-the-future.txt`, which passes without its `wrong_clock` step.
