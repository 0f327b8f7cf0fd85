# A stalled transfer could keep its reservation for another interval

**Found by** CI, in `TestTransferExpiresUnlessItMoves`: a trickle ended after 4 s instead of 2. It repeated in 1 of 5,000 runs.

**Cause.** The watchdog checked at each multiple of 2 s of blocked time, and only during a call. A check that fell due as a call returned was dropped.

**Fix.** The next check is due 2 s after the last one that ran, so a dropped check runs in the next call. The unchanged test then passed 30,000 times.

**Test.** `TestCheckThatCoincidesWithAReadIsNotSkipped` failed 20 of 20 runs without the fix.

**Cost.** None.
