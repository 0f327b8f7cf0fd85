# A restart drops pending push notifications

**Found by** a review of the documented limits.

**Cause.** Pending wake-ups were only in memory.

**Fix.** A delivery to an account with tokens raises a counter in its own transaction. A finished wake-up subtracts what it had read before its calls, and a start schedules every account with a row. Waking all accounts with recent unfetched chat needs no row, but would wake phones again at each start.

**Test.** `TestRestartRepeatsOnlyPendingCalls`, which also counts no call after a restart with nothing pending.

**Cost.** One row per pending account, and one more transaction per wake-up (not measured). A crash during a call repeats it.
