# A node that emptied its store could panic

**Found by** CI on an overloaded machine: a nil `RawNode` in the answer to a peer's greeting.

**Cause.** Read from the stack, the node was still marked as leader after it had dropped Raft and its store. One batch of the inbox can depose a leader
and empty it, and only one of the callers that empty a store ended the leadership first. That run may have got there through a test that empties node 2 directly.

**Fix.** Emptying the store ends it.

**Test.** `TestEmptyingTheStoreEndsTheLeadership`, which panics in the same line without the fix.

**Cost.** None.
