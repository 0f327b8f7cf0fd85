# A holder from before a key rotation missed a block

**Found by** an independent fault test of relay changes, on real processes.

**Symptom.** After a hidden move, a move on day 26 and one on day 31, the user blocked a contact whose relay was down. `status` said
`served`, and the holder of the second move later sent that contact its update.

**Cause.** The first burst over 30 days after a hidden move has new tags and a new release record. The holder of the version before it
reads the former record, so it saw neither later blocks nor later deliveries.

**Fix.** Once a holder has the new version, each device skips all its contacts under the former keys: in the former release record, and in
the uploads to relays that list such tags. Later blocks then need no second write. With a block, the change is `saved` until that is done.

**Rejected.** Rotating only after 30 days without a change: a holder keeps an upload for 30 days after its last addition, whenever that
was. It would also change the keys of accounts that an earlier release has rotated. Publishing each block under both keys: the relay
that the user hides from has the former ones, and would see whom they block.

**Test.** `TestHolderFromBeforeAKeyRotationSendsNothingAfterABlock`, with a holder that answers, one that is down, and no record relays.

**Cost.** A read and a write on three record relays, per device and version in the 30 days after a rotation. The hidden relay can see that
write, and so that the user has changed again.
