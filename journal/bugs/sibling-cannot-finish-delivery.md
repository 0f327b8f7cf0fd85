# A sibling did not finish a delivery

**Found by:** An independent tester (a model), on real processes. dcdf494 has all four.

**Symptom:** The recipient's relay lost a message, its sending device was off, and an online sibling showed nothing pending.

| Cause | Fix | Test |
|---|---|---|
| A message that came as history had no deliveries. A failed one also appeared as submitted. | History carries its attempts, with their tickets | `TestSiblingFinishesADeliveryThatItGotAsHistory` |
| A sibling assumed attempts at the addresses that it knew, even newer ones | It takes the list that starts with the address in the message's `To`, or that address alone. That needs no clock, and earlier releases write it too. | `TestSiblingAssumesNoAttemptAtANewerAddress` |
| The arrival of a copy dated the submission only if its sender's address was known as current | Only an address that is known to drain is excepted | `TestSiblingDatesAnOfflineMessageFromANewAddress` |
| A working relay counted as having a mark for mail between its own users | Without a ticket, such mail is judged by the gap | `TestSiblingNoticesARollbackOfLocalChat` |

**Remaining:** History has no attempts for a message with over 100, or for a delivered one that is over 30 days old: a new device does not know how long
a dead relay outlived it, and would repeat years of chat. A notice of a removal, and mail to a member who hides their address, still assume the current list.
A rollback within 10 minutes of local mail went unnoticed by a sibling until [a later fix](gap-ignores-local-chat.md).

**Cost:** The optional field `attempts`. A late sibling repeats 0 messages after a clean shutdown, as before (`TestLateSiblingRepeatsNothingAfterACleanShutdown`).
After a loss, a device that has a message from history now repeats it too, as one with the ordinary copy does.
After a crash and an outage of over 5 minutes, a sibling can repeat the local mail of up to 5 minutes before it. One of six runs of a tester's case repeated 9 of 30 messages, probably for that reason.
