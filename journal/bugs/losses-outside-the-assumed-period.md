# Losses outside the period that a device assumed

**Found by** an independent tester (a model), on real processes. Each time a message or update never arrived, and nothing was pending.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A restore, and a sibling's clock is slow | Only a fast clock was corrected | The correction has a sign | `TestSiblingNoticesARestoreDespiteAClockError` |
| A restore, and the sending device's clock is fast | The message's date was after the gap | The period starts no later than the arrival of the copy | The same |
| The user's relay is restored with a message in its queue, and a sibling gets the copy from the other relay | A restore reopened only the attempts that existed at the login | Open attempts without a ticket are compared with the losses of their own relay | `TestSiblingRepeatsWhatItsRestoredRelayHadQueued` |
| A message waits 20 days, and its relay dies 12 days later | The 30 days counted from the submission | They count from the confirmation, for at most 60 days in all | `TestResendWindowCountsFromTheArrival` |
| An update is forwarded to a relay that dies, and the contact moves after day 30 | [Our fix](closed-relay-hides-lost-update.md) made that forward final | It is reopened if another former relay of the contact is down without having forwarded | `TestUpdateThatWasForwardedToADeadRelayIsSentAgainAfterTheExpiry` |
| A message that was written offline is submitted on day 20, its relay dies on day 32, and only a sibling is online | That extension needed a ticket | It applies to every confirmed attempt, also a forward | `TestResendWindowOfASiblingCountsFromTheSubmission` |

**Cost.** Each resend still takes a confirmed loss or a relay that is down. A survey reads up to 30 days of attempts for each domain that is no longer in use.
A contact who once left a dead relay can get one needless update.

## A regression

A second tester (a model) showed that the second fix lost local chat in a rollback if all devices were ahead of their relay: the period then started on the relay's clock, before the gap.
A sibling now also judges it with that start converted to its own clock, but never past the latest submission (`TestSiblingNoticesARollbackIfAllDevicesAreAheadOfTheRelay`).

**Open.** The 30 days of a forward count from the closing relay's last claim, so a death of its target repeats it for up to 60 days (`TestKnownIssueLateClaimExtendsTheResendWindowOfAForward`).
The device does not know when the forward was made, and counting from the submission would lose a late one.
