# Node commands trusted a node that was not current

**Found by** an independent fault test of the node commands.

| Command | What happened | Fix |
|---|---|---|
| `replace` | Beside a recovering node with an old image, it locked out the only copy of 20 messages | Refuses unless a remaining node leads, or both are complete. With `--accept-loss` the next leader records the loss. |
| `shrink`, repeated | A node with an empty disk agreed, because its term was 0 | A node agrees only after its recovery, when its term is at least that of both peers |
| A start with a read error | The node gave up its store beside two recovering nodes | Both must be complete |
| `continue` | It reported success, but one node waited for an unconfirmed entry of the dead node | It replaces that node's answer, and waits for a leader. It refuses if the answer showed a committed entry that both lack. |
| `list` | "Any one node can be stopped" although the followers could not reach each other | A report names an unreachable peer and the term of its last applied entry |
| `accept-damage` | It gave up a message that a stopped node had intact | It refuses unless both peers have the message damaged too, or with `--accept-loss` |

**Cause.** Each check had its own definition of a complete node, and most looked only at the disk. `Report.isComplete` is now the one definition: the recovery has ended, the node has reached its floor, and its log has no gap. `continue` alone judges by the disks, since both of its nodes are always recovering.

A node whose floor was lowered by an emptied peer used to report nothing. Recording a loss there would be false whenever the floor named an unconfirmed entry. Answers now carry the latest committed entry, and a new leader whose log ends before it records the loss.

**Tests.** `TestReplaceRefusesBesideANodeThatMayBeAnOldImage`, `TestNodeThatWaitsForItsPeersDoesNotAgreeToAShrink`, `TestNodeWithAnUnreadableLogCopiesTheStoreOnlyFromTwoCompletePeers`, `TestContinueDropsTheAnswerOfTheAbsentNodeUnlessItWasConfirmed`, `TestRelayIsNotRedundantWhileOneFollowerCannotReachTheOther`, `TestRepairRefusesToGiveUpWhatAStoppedNodeMayHave`.

**Cost.** After a power loss on all nodes with one machine dead, `replace` needs `continue --disks-are-current` first.
