# A test jumped the clock during a release

**Found by** CI: `TestHolderThatMissedTheSecondChangeSendsNothing` failed with "contact fetched 2 updates, expected 1".

**Cause.** The test was wrong. It restarted the first holder and jumped 21 minutes while the second holder's report was
in flight. If the first holder had already begun to defer, the jump ended its 15-minute deferral, which is the documented
case of a holder that reports nothing for that long.

**Fix.** The test waits until the second holder has settled, and then jumps. The restart still races with the release, and
the assertion is the same. The other callers of `releaseAll` jump from inside the hold, when no deferral has begun.

**Evidence.** With a sleep of 50 ms after the restart, which forces the interleaving, the old test failed 24 of 36 runs and
the new one 0 of 36.
