# A drain that ended during its target's outage dropped its backlog

**Found by** an independent fault test of drains. With 64 MiB queued for a target that was down, the mail behind it was never forwarded.

**Cause.** The retirement waited for a backlog only if the target was up and had no problem. The queue went on retrying, but only what the window had let in.

**Fix.** At the drain's end the window no longer applies, so the whole backlog enters the queue. If the account's queue quota refuses some, the retirement waits, at most for the queue's 30 days.

**Test.** `TestEndOfADrainQueuesTheBacklogOfADeferringTarget`.

**Cost.** An address with more waiting mail than its queue quota, and a dead target, is retired up to 30 days late.
