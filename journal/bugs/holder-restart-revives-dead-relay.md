# A holder's restart made a contact on a dead relay count as reached

**Found by** an independent tester (a model) on real processes. `status` was wrong for 10 minutes.

**Cause.** The queue kept the start of an outage only in memory.

**Fix.** A checkpoint stores it once the outage has lasted 10 minutes, if the destination has confirmed mail. A start probes at once, and the first failure resumes the outage.

**Tried.** The device kept a relay dead while consecutive listings had it as down. The first listing after a restart had no outage, which looks like a recovery.

**Tests.** `TestLongOutageOutlastsRestartsUntilAnAnswer`, `TestContactOnADeadRelayStaysPendingAfterARestartOfTheHolder`.

**Cost.** One row per dead relay, in a new table. The contact counts as reached until that probe has failed.
