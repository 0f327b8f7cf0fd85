# Damaged chat stayed in the queue, and blocked its drain

**Found by** an independent tester (a model). Two messages of 33 MiB with one flipped bit each filled a target's window, also after `accept-damage`, and later mail was not forwarded.

**Cause.** The queue deferred every damaged body in the hope of a repair, even one that the store had declared lost.

**Fix.** Such a message is refused, in all three places that read a body. That frees the window and the quota, and a Vostok sender repeats refused chat from its own copy.
Skipping it in the drain was rejected: the drain would have to read every body first, and a closing relay would claim to have forwarded it.

**Test.** `TestIrreparableForwardsLeaveTheQueueAndAreReported`.

**Cost.** The drain shows a problem until its owner's devices have fetched the notice.
