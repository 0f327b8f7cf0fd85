# A message's state was wrong

- **Found by:** an independent fault test of the delivery path.
- **Showed as:** `send` to a deleted account succeeded, and mail that had arrived showed as `failed` or as waiting.
- **Cause:** A refusal counted only with its bounce, and a late bounce counted beside a receipt. An unrecorded submission counted as none. The IDs of a draining mailbox were copied once, and a notification of a delay never ended.
- **Fix:** The query's refusal counts, and a receipt overrides a bounce. A cancelled message is queried once. The IDs are copied after each acknowledgement, unless the user hides from that relay, and before the first upload to an added address. A delay shows for 30 minutes.
- **Test:** `TestDecide`, `TestBlockDoesNotFailAMessageWhoseSubmissionWasNotRecorded`, `TestIDsThatAreFetchedDuringADrainReachTheNewAddress`, `TestAddedAddressGetsTheIDsOfTheSameDay`, `TestOutdatedNotificationOfADelayIsNoLongerShown`.
- **Cost:** Two requests per acknowledgement at a draining mailbox, and one query per cancelled message.
