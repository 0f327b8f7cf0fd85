# An outdated node 1 led its peers, and `node replace` removed the only voter

**Found by** an independent tester (a model). Node 1, restored from an image taken during the growth, exited once and then led all
three nodes without 20 confirmed messages. `replace 1` during a growth left three empty nodes.

**Cause.** The check for an outdated founder ran only after Raft had started, and left no trace. `replace` looked at votes only if its
target was reachable.

**Fix.** A sole voter that hears of a peer's vote is outdated in any state. It sets its store aside and recovers like an empty node.
Exiting at every start was rejected: its peers would take its solitary term for a bound, and wait for ever. No message goes to a peer
before its answer is judged, and a sole voter takes none but responses. `replace` requires a voter among the two remaining nodes.

**The first fix lost data.** An independent tester (a model) grew a shrunk relay again, with a node that kept its old volume. That node's
vote made node 1 replace the only current store. Each growth now has a random ID in the store and the greeting, and nodes with different
ones refuse each other. Without IDs to compare, node 1 exits and names both causes.

**Tests.** `TestNodeWithTheStoreOfAnEarlierClusterIsRefused`, `TestOutdatedFounderCopiesTheStoreOfItsPeers`, `TestReplaceRefusesToRemoveTheOnlyVoter`.

**Cost.** What such a node accepted while it was alone is dropped, as the former advice to delete its store did.

**Open.** A copy from before the growth knows no peers, and serves alone: `TestKnownIssueCopyFromBeforeTheGrowthServesAlone`.

**Tried: a restarted sole voter waits for both peers,** like any other node. A copy from during the growth then serves nothing. But neither does a node 1 that merely restarts
before its peers have joined, which has the same disk, and `node cancel` needs it to lead. `TestGrowingRelayRestartsAloneAndCanCancel` and three tests of `replica` failed,
so it was undone: it turns an ordinary restart into an outage. A copy from before the growth is a one-node relay, and no rule can stop it without stopping those.

**Second fix: a restarted sole voter waits for one peer.** Both learners get their votes in one entry, and only once both have caught up, so either knows of the promotion or has a longer log than an earlier copy.
With no peer, `node continue --disks-are-current` starts it, as it does two nodes without the third. `TestGrowingRelayRestartsAloneAndCanCancel` passes unchanged, and three tests of `replica` now use that command.
`TestOutdatedFounderDoesNotServeAlone` shows the fix. It does not cover a copy whose only reachable peer has lost its disk too (`TestKnownIssueOutdatedFounderServesWithAnEmptyPeer`), or has stopped before the promotion with nothing newer than the copy (`TestKnownIssueOutdatedFounderServesWithAPeerThatMissedItsPromotion`). Those two disks are identical to the disks of a growth that is still running, which `TestGrowingRelayRestartsAloneAndCanCancel` requires to serve.

**Its cost.** A restart of node 1 before any peer has joined, or its start after an offline `grow`, is an outage until one joins or the operator continues.
