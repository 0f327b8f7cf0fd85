# A forward made noreply@ a contact's address

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a drain had signed a GnuPG contact's mail anew, the contact's stored address was `noreply@`
the old relay, and replies missed them.

**Cause:** Mail without header protection has only the outer `From`, which the relay replaces. A key without a
relay list is reached at the address of its last message.

**Fix:** A `From` with that reserved local part yields to the address in the `Autocrypt` header, or to none,
which leaves the stored address. Ignoring every outer `From` would keep such contacts from ever changing their
address.

**Test:** `TestRelayThatSignsAForwardIsNotItsSender`.

**Cost:** A real `noreply@` sender without `Autocrypt` gets an address only from a vCard.
