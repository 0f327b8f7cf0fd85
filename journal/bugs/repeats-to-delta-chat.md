# Repeats brought back a removed member and deleted messages in Delta Chat

- **Found by:** an independent test with Delta Chat core 2.62.
- **Showed as:** After a move, a join request and a deleted message were applied again.
- **Cause:** Both deliveries stayed open, and Delta Chat forgets their Message-IDs.
- **Fix:** The answer closes a join request, and a read receipt or a reply closes chat. Rechecks are daily. See [the options](../closing-on-evidence.md).
- **Test:** `TestJoinRequestThatDeltaChatHasAnsweredIsNotSentAgain`, `TestChatThatDeltaChatHasReadIsNotSentAgainAfterItsRelayDies`.
- **Cost:** One mail per read receipt, and a daily query until the fetch shows.
