# A held update went to a revoked key

**Found by** an independent check of recorded requests, on real processes.

**Symptom.** The user imported a contact's revocation during the hold of a hidden move. The holder still sent the address to that key.

**Cause.** The key was checked only at the encryption.

**Fix.** A contact whose revocations leave no encryption key is skipped like a blocked one, and shows as refused.

**Test.** `TestHeldUpdateDoesNotGoToAKeyThatIsRevokedDuringTheHold`. **Cost.** Each reconciliation walks the packet headers of all certificates.

**Later.** If the same import revoked a subkey and added another, the held update stayed encrypted to the revoked one: a holder keeps the first key packet of an address.
After each new revocation, the device now skips such a contact and then uploads them again (`TestHeldUpdateIsEncryptedAgainWhenItsSubkeyIsReplaced`). That costs two uploads per holder, and works with
holders of `013c8072`. A tag per subkey would need one upload, but would repeat updates that are already delivered. A holder that is silent meanwhile keeps its packet until it answers.
