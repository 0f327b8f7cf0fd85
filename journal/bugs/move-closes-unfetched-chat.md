# A move without fetched IDs closed unfetched chat

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** A banned user moved to a stock relay and never got a message that showed as delivered.
- **Cause:** Being online to move counted as having fetched. A move off a stock relay had the same rule.
- **Fix:** Ask the former relay. A Vostok user who leaves a stock relay uploads IDs of what they have. See [the options](../closing-on-evidence.md).
- **Test:** `TestDecide`, `TestMoveOffAStockRelayRepeatsChatThatWasLostThere`.
- **Cost:** One more ID per question, and up to 8 daily queries after such a move. A hidden move onto a stock relay repeats the open chat.
