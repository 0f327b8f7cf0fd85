# An invite link from before a hidden move revealed the address

**Found by** a review of every message that a device sends by itself, and confirmed by a test against real relays.

**Symptom.** A stranger who had the user's key opened the phone's one-to-one link after the laptop had retired the locator. They got the new address.

**Cause.** The phone confirmed the request while it stored the mail, before it had read the account record. That message also made the stranger eligible.

**Fix.** Every request to join waits for the account record, as those to a group did.

**Test.** `TestLinkThatAnUninformedSiblingAcceptsRevealsNoHiddenAddress`.

**Cost.** A confirmation needs a read of half the copies of the account record.
