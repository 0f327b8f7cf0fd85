# One account stopped the resends of all others

**Found by** an independent test of guards. After a few bursts of queries for made-up domains, the relay told no state for any new domain for up to 12 hours.

**Cause.** The table of destinations woke its clean-up only when its size equalled the limit. A table that refilled during a clean-up stayed full.

**Fix.** Every new domain past the limit wakes the eviction, which no longer waits for the scans of the other tables. An account can add 4,096 domains an hour.

**Tests.** `TestFullTableOfDestinationsMakesRoomForANewDomain`, `TestAccountAddsALimitedNumberOfDomains`.
