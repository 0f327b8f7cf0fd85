# A held update went to a revoked key

**Found by** an independent check of recorded requests, on real processes.

**Symptom.** The user imported a contact's revocation during the hold of a hidden move. The holder still sent the address to that key.

**Cause.** The key was checked only at the encryption.

**Fix.** A contact whose revocations leave no encryption key is skipped like a blocked one, and shows as refused.

**Test.** `TestHeldUpdateDoesNotGoToAKeyThatIsRevokedDuringTheHold`. **Cost.** Each reconciliation walks the packet headers of all certificates.

**Remaining.** If the same import revokes a subkey and adds another, the held update stays encrypted to the revoked one.
