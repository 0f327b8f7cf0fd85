# The results of record reads took a relay past its memory limit

**Found by** a model's reading, and then shown on real processes. One account sent 200 exchanges, 100 at a time, each with 64 reads of a record of 128 KiB.
With a limit of 512 MiB the relay peaked at 643 MiB, and at 956 MiB if they were lookups.

**Cause.** A response was charged only after it had been read and encoded.

**Fix.** Each record is charged as it is read, or arrives from another relay, until the response is encoded. The same runs then peaked at 323 and 119 MiB.
Reserving the largest result first would take 32 MiB for each ordinary batch of lookups, which waits up to a second in the mixer.

**What failed.** Without a cap on the charge, a small relay refused even one such request when idle.

**Not charged.** A response of up to 4 MiB while it waits for its link, and a mixed batch until its requests take their parts.

**Tests.** `TestLargeResultsNeedMemoryFromTheBudget`, `TestSmallestRelayServesTheLargestResults`.

**Cost.** In those runs 2 requests succeeded instead of 5 or 6; the others got 429, as before.
