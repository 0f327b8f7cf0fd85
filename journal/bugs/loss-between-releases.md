# Chat that a restore had lost between releases was never repeated

- **Found by:** an independent test of upgrades.
- **Showed as:** With one relay of `8252bf8` on the path, the message showed as delivered, and stayed lost after the upgrade.
- **Cause:** Such a handover was final, like one to a stock relay.
- **Fix:** It shows as unconfirmed and stays open until a lineage shows whether the relay has had a loss. See [the options](../closing-on-evidence.md).
- **Test:** `TestChatThatARestoreHasLostArrivesOnceAllProgramsHaveLeft8252bf8`, `TestHandoverThroughAnEarlierReleaseIsVerifiedAfterItsUpgrade`.
- **Cost:** The rows stay until the upgrade. After a loss, all chat that they cover is repeated once.
- **Regression of the fix:** An independent test of moves found that a user who left a stock relay repeated a month of chat to every relay that had ever crashed, because each assumed handover counted as mail of an earlier release. Now only one through a Vostok relay does (`TestHandoverThroughAStockRelayIsNotRepeatedAfterTheUsersMove`). As in `013c8072`, a loss of chat that went through a stock relay is not noticed after the move.
