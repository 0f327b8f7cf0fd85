# After a failover, two holders sent one set under two session keys

**Found by** `scenarios/faults`, as a violation of the budget. Each contact got one update.

**Cause.** A failover before the first delivery had a random session key. If the first holder returned, the two divided the contacts under the lease, which made two messages.

**Fix.** Every failover has the key of the first upload, as a standby does. The key decides neither who gets an update nor how often.

**Tried and undone: sharing the key only after a delivery.** `test/blackbox` had once reported that a set arrived twice; that history is lost. Its check
identified a set by the session key, so with a shared key it took a documented second set, after a holder's long outage, for a repeat by the queue.
We infer that this was the failure. A device cannot know at the failover whether the holders will divide the set or repeat it, so no choice of key passes both checks.

**Changed check.** `test/blackbox` accepts a session key twice only after a documented outage, and with another key packet. A repeat by the queue, the holder
or the standby has the same packet. At first it compared only the packets; a second reader (a model) showed that this accepted a repeat without any outage.

**Tests.** `TestFailoverRepeatsNoUpdate`, `failover-divides-a-set.txt`.
