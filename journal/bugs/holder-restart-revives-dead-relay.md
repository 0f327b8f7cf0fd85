# A holder's restart made a contact on a dead relay count as reached

**Found by** an independent tester (a model) on real processes. `status` was wrong for 10 minutes.

**Cause.** The queue kept the start of an outage only in memory.

**Fix.** A checkpoint stores it once the outage has lasted 10 minutes, if the destination has confirmed mail. A start resumes the outage and probes at once.

**Tried.** The device kept a relay dead while consecutive listings had it as down. The first listing after a restart had no outage, which looks like a recovery.

**Test.** `TestLongOutageOutlastsRestartsUntilAnAnswer`.

**Cost.** One row per dead relay, in a new table. A relay that has returned during the restart, or since a restored backup, counts as dead until that probe is answered.
