# A test ended a drain before its forwards were confirmed

**Found by** `.ci/run`, on an overloaded machine: `TestCensusSurvivesRestartAndCountsEachUserOnce` counted two forwarded messages as unfetched. Under load it failed in 18 of 288 runs.

**Cause.** The test jumped 31 days once the queues were empty. The drain had not always stored the confirmations by then, and rightly counts unconfirmed mail as unfetched at its end.

**Fix.** The test waits until the census has no unforwarded message. Its assertions are unchanged, and it passed 576 of 576 runs under the same load.
