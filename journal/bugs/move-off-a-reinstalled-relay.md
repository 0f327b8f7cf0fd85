# A move off a reinstalled relay left its mailbox unread

**Found by** a review of the [identity proofs](../relay-identity.md). The user had a chosen password, and the move was the device's first contact with the reinstalled relay.

**Cause.** The pin was renewed only by the periodic request for the relay's info. After the move, the new identity looked like a later owner of the domain.

**Fix.** A change asks each relay that has just accepted a chosen password for its identity, and pins that for all devices. The relay has the password by then anyway.
A relay that is reinstalled and stays unreachable until after the move cannot be told from a later owner.

**Test.** `TestMoveIsTheFirstContactWithAReinstalledRelay`. **Cost.** One request per change and address, only with a chosen password.
