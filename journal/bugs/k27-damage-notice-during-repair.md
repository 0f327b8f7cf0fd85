# An intact message was served as a damage notice

**Found by** an independent tester (a model), with a hung follower and with a slow repair. After 30 s the leader served the
notice under the message's UID, and the client's acknowledgement deleted the intact copies.

**Cause.** The mailbox decided by a timer that no repair would come. The repair also asked a peer that it knew to be unreachable.

**Fix.** The store decides, on evidence: `ErrBlobLost` means one node, two peers that both answered "damaged", or the operator's
`accept-damage`. "Not found" is no evidence, since that peer may only be behind. The mailbox, the queue's log and the holder all give up
on that one error; the latter two used to wait for ever on three nodes. The repair skips unreachable peers, and `accept-damage`
asks the running ones first.

A second tester showed that a growing relay then waited for nodes that had never joined. It now counts only on running ones.

Skipping unreachable peers also let each blob that a starting node found double the backoff, up to a minute, before any peer had connected.
`TestThreeNodesRepairEachKindOfDamage` timed out once under the race detector; the cause is from its log and the code. New damage now resets the backoff (`TestNewDamageResetsTheBackoffOfTheRepair`).

**Tests.** `TestSoleVoterWaitsForNoRepairByAbsentNodes`, `TestDamagedBodyBecomesANoticeOnlyIfNoNodeCanRepairIt`, which replaces the test that required the timer, and
`TestBlobIsIrreparableOnlyOnceBothPeersHaveItDamaged`.

**Cost.** While a message is damaged on two nodes and the third is down, its reads fail until that node returns or the operator
accepts the damage. The answer to a blob request has one optional field more.
