# A pin outlasted the reinstallation of a current relay

**Found by** an independent test of the fixes of drains, against 013c8072.

**Symptom.** A user with a chosen password went on using a relay that had been reinstalled. After `move --no-forward`, the old mailbox was never fetched.

**Cause.** Only a sign-up replaced the pin, and a chosen password has no other proof.

**Fix.** A device stores a different key that the relay's info shows, with the time. It expects that key if the time precedes the removal. It does not share it, because a sibling that has missed a move may have seen a later owner. A device that has not read the info between the reinstallation and the move still refuses the login.

**Test.** `TestRelayThatWasReinstalledBeforeTheMoveDrainsAChosenPassword`.

**Cost.** One more read of the profile per login to a removed address.
