# A returning Delta Chat device skipped stored mail

**Found by** independent fault tests with the real core, and a review of the journal.

| Symptom | Cause |
|---|---|
| A second device's first connection to the new mailbox broke after `SELECT`. It never got the mail there. | The relay recognized a new device only by its next command. |
| The same after an interrupted download, if the relay restarted or a day passed. | The catch-up lasted a day, in memory. |
| An older backup served for a while, and then a newer one. The app skipped the newer one's unfetched mail. | Its cursor from the older one was above those UIDs. |

**Fix.** The relay [stores where a device may have started](../delta-chat-catch-up.md), and recognizes a cursor from another copy.

**Tests.** `TestCatchUpOutlastsALostConnectionAndAPowerLoss`, `TestDeltaChatThatHasReadAnotherCopyOfTheRelayCatchesUp`.

**Cost.** Up to two commits per connection of Delta Chat.
