# After an early `relay minimize`, Vostok users kept a dead address

**Found by** an independent test of the operator's tools. The address refused mail, while `status` said that the relay closes in 40 days.

**Cause.** The minimal relay kept the announced date, and devices plan their move by that.

**Fix.** Its date is the time of the minimization, if that is earlier. Devices need no change. `relay shutdown` still accepts the announced
date.

**Test.** `TestEarlyMinimalRelayAnnouncesThatItHasClosed`.

**Cost.** The moves are no longer spread over 48 hours.
