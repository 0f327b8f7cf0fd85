# A message that a block cancelled reached no sibling

**Found by:** The soak, under `devices_agree`.

**Symptom:** One device showed a `failed` message that the user's other devices never got.

**Cause:** The siblings' copy is part of the first submission, and comparisons left out unsent messages.

**Fix:** The device mails the message as history, in the new field `cancelled`, and siblings store it as `failed`, without deliveries. Inventories list
it too, so a restored device gets it. If another copy of the queue has sent it after all, it becomes `submitted`.

**Failed attempt:** Requesting a comparison changed nothing, because the digests were equal. An ordinary copy was rejected, because an earlier release would show it as submitted.

**Tests:** `TestCancelledMessageReachesSiblingsAsFailed`, `TestCancelledMessageThatASiblingHasSentCountsAsSubmitted`, `cancelled-message-reaches-siblings.txt`.

**Cost:** One mail to the user's own addresses per cancelled message, and one more scan of the messages per comparison.

**Found in the review of this fix,** by another tester (a model): a sibling got such a message without its group. Once it expired, every `sync` failed, and erased no
expired text. The group now travels with it, and a deletion needs no group (`TestCancelledMessageBringsItsGroup`).
