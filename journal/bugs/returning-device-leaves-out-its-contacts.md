# A device that returned after 30 days left out the contacts that only it knew

**Found by** an independent check of recorded requests, on real processes.

**Symptom.** `status` said `served` without them, if the device had crashed in its own move or a sibling had retired the locator.

**Cause.** A contact who turns up 30 days after a move gets no update. The exception for a returning device counted its contacts only when
it adopted a sibling's ordinary change.

**Fix.** Each device counts its contacts when it first sees that the uploads have expired. Only later ones are left out.

**Test.** `TestOnlyAContactWhoTurnsUpAfterTheDeviceHasSeenTheExpiryIsLeftOut`.

**Cost.** A contact who turns up between the expiry and that moment gets an update that they may not need. For upgraded profiles, see
[the migration](upgrade-updates-late-contacts.md).
