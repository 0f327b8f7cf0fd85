# A returning node kept a history that the others had replaced

**Found by** an independent fault test of the node commands. After `node continue --accept-loss`, the third node joined as a follower. Once it led, 37 of 100 later messages were gone, and 3 were served from another user's mailbox.

**Cause.** The two survivors reused the terms and indexes of the lost entries. Raft takes entries with the same term and index for equal, so the third node applied new change sets to different rows.

**Fix.** See [the decision](../diverged-nodes.md). Nodes that serve without proof of completeness skip terms. A node checks each append and snapshot against its last committed entry, and copies the leader's store if they contradict. The leader records the loss if none covers it, which handles `--disks-are-current` beside an old image.

**Test.** `TestReturningNodeGivesUpAHistoryThatTheOthersHaveReplaced`.

**Cost.** After `continue`, `node list` shows a term near the Unix time. The protocol between nodes has version 5.
