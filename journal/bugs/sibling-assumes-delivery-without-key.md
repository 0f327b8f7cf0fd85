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
