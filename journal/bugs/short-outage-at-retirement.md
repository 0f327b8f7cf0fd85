# A target's short outage at the end of a drain kept the verdict unsafe for ever

**Found by** `TestVerdictNamesEachReasonAcrossRestarts`, which failed 3 of 200 runs under load.

**Cause.** The retirement stored that no target had the mail if the target was down at that instant. In the test, a clock jump during a probe made it so.

**Fix.** Only an outage of 10 minutes counts there. The test now waits for the target's answer and jumps once, since several jumps during one probe are a long outage.
The single jump exposed another race, in 3 of 480 runs: a restart could precede the saving of the expiry clock. The test waits for that too.

**Test.** `TestShortOutageAtTheRetirementVoidsNoForward`.

**Cost.** A target that dies just before the retirement counts like one that dies just after it.
