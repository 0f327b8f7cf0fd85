# A second process could take a node's store during its replacement

**Found by** an independent tester's reading (a model). In a test, `node detach` on a running node finished that node's replacement and opened its store.

**Cause.** The only lock was inside the store, which is closed and moved while a snapshot replaces it.

**Fix.** A node, and `detach`, hold `raft/LOCK` from before they touch the store until they end.

**Test.** `TestSecondProcessLeavesAReplacementInProgressAlone`. **Cost.** One file and one descriptor.
