# Chat was lost when a banned Delta Chat user left a stock relay

**Found by** a review of the rule that [closes chat on evidence](../closing-on-evidence.md). The message showed as delivered.

**Cause.** A stock relay reports no fetches, so chat from over a day before the move counted as fetched.

**Fix.** The device remembers the last message for which each contact has sent a read receipt. Later chat is sent again after the move. If the app has it unread, it drops the repeat.

**Test.** `TestChatWithoutAReadReceiptFollowsDeltaChatOffAStockRelay`, with Delta Chat and Postfix.

**Cost.** One row per contact. A message returns if the contact has deleted it unread, or has turned read receipts off since. Without any receipt the loss [remains](../../README.md#known-issues).
