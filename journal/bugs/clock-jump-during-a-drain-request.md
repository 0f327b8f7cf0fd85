# A clock jump during a drain request lost the old address

**Symptom.** In seed 930011 of `scenarios/faults`, a device moved while its old and new relays were failing, and its clock then jumped a year ahead.
It never started the drain and never fetched the old address again, also after the clock was corrected. With one device, that mail is lost.

**Cause.** The jump made the drain overdue, so the device ended it until the relay would prove its identity. A request from before the jump then failed,
and `ApplyReply` reset the fields that mean "waits for the proof". The drain stayed ended, and nothing was due.

**Fix.** The reply to a request for a drain changes nothing once that drain waits for the proof. `TestDrainThatBecomesOverdueDuringARequestResumesAfterTheProof`
tests the rule. `clock-jump-during-a-drain-request.txt` lost a message in two of four runs without it.
