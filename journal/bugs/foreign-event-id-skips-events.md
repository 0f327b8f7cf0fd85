# The position of another event log was accepted

**Found by** an independent test of a bot that moved to a linked device, and missed a message.

**Cause.** Only the range of an ID was checked, and all logs counted milliseconds.

**Fix.** An ID is the millisecond times 2,048, plus a number that the log gets at its start. `List` and `Acknowledge` check that number. Accepting only stored IDs would refuse the positions of a restored log, and fail when two devices log one mail in the same millisecond. A log of an earlier release keeps its positions.

**Test.** `TestPositionInTheLogOfAnotherDeviceIsRefused`, `TestLogOfAnEarlierReleaseKeepsItsPositions`.

**Cost.** One pair of logs in 2,048 shares its number, since IDs must stay below 2^53.
