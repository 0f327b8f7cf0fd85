# A contact with an old revoked subkey could lose their update

**Found by** an independent fault test of the [fix for replaced subkeys](held-update-goes-to-revoked-key.md), on real processes. A user moved, and their second
device synced during the hold and crashed after one upload. The contact never got the update, even while the first device ran, and `status` said `served`.

**Cause.** Each device took every revocation as new at each version. So it skipped every contact who had ever revoked a subkey, and then uploaded them again. Between
the two uploads, the skip looks like a block to holders and siblings.

**Fix.** A device skips only a contact whose revocations have risen since it first reconciled the version.

**Test.** `TestSiblingSkipsNoContactForARevocationThatPrecedesTheMove`.

**Cost.** If a sibling learns of the move and of the revocation in one sync, the held packet stays until the mover learns of that too.

**Remaining.** After a revocation during the hold, a device that stops between its two uploads still delays that contact's update until it runs again. The packet that it has withdrawn
was for the revoked subkey. Closing this needs a holder that replaces a key packet in one request (`TestKnownIssueInterruptedReplacementOfAKeyPacketDelaysTheUpdate`).
