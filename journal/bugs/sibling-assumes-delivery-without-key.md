# A sibling counted a group message as sent to a member whose key the sending device lacked

**Found by:** An independent tester (a model), on real processes. dcdf494 does not have it, unless the sibling already has the key.

**Symptom:** The sending device stayed off. Its sibling got the member's key, never sent the message, and listed nobody as pending.

**Cause:** The recipient mask marks everybody whom a message is for. The sibling recorded an attempt for each, at the address in `To`.

**Fix:** A second mask marks the recipients without a key. The sibling adopts their deliveries without an attempt. Readers of the first mask ignore the second.

**Open:** A recipient whose stored key has expired still counts as attempted on the sibling (`TestKnownIssueSiblingAssumesDeliveryToAMemberWithAnExpiredKey`). No fix was attempted.

**Test:** `TestSiblingSendsToAMemberWhoseKeyTheSenderLacked`.

**Cost:** Each device that gets the key sends the message once. The member stores one copy.

**The same for a deferred recipient,** found by another tester (a model). After a `vostok-lagging` reply, the first submission went out again with only the siblings' copy, and they
showed it as sent. No division now leaves only that copy, so the message stays queued, as in dcdf494 (`TestCopyIsNotSentWithoutAnotherRecipient`). Siblings see it once the deferral ends.

**Open:** a group message that is deferred for only some members (`TestKnownIssueSiblingAssumesDeliveryToADeferredMember`). The division reuses the ciphertext, and so its mask.
Not dividing lets one dead relay block the group, and dropping the copy hides the message from siblings. A fix has to compose and encrypt the message again after the reply.

**Found in the review of these fixes,** by an independent tester (a model): a sibling that had been off started the timer of a disappearing message again, and sent it days after its expiry.
It now adopts no unsent delivery if the timer has passed since the copy reached the mailbox (`TestSiblingSendsNoExpiredMessageToAMemberWhoseKeyTheSenderLacked`).
A sibling that fetches earlier can send the message for as long as it shows it.

**Open:** a removal that is deferred for all members does not reach the siblings, as in dcdf494 (`TestKnownIssueDeferredRemovalMissesTheSiblings`). No fix was attempted: sending the copy alone makes them count the
notice as sent. The test covers only the submission, because filling a real queue quota of 64 MiB took over a minute.

**Open,** from an independent tester (a model) who reviewed the check of the expiry. No fix was attempted.

- The check subtracts the relay's time of arrival from the device's clock, without the measured offset. A sibling that is fast by more than the timer adopts nothing, and shows the message as sent
  (`TestKnownIssueFastSiblingTakesAnUnsentMessageForExpired`). The check causes this; dcdf494 does not have it.
- The check covers only unsent deliveries, and only at the fetch. A late sibling still repeats an expired message that the recipient's relay has lost, as in dcdf494 (`TestKnownIssueLateSiblingRepeatsAnExpiredMessage`).
  One that fetches just before the expiry can send it for another timer period (`TestKnownIssueLateSiblingSendsAnExpiredMessage`). A fix needs the sender's expiry on the delivery, apart from that of the shown message.
