# A transient read error gave up intact data

**Found by** an independent tester (a model). On one node, one `EIO` turned a message into a damage notice, which the client deleted. Two during a start discarded 20 of 20 confirmed messages.

**Cause.** `EIO` counted as a failed checksum, although it says nothing about the bytes.

**Fix.** `ErrUnreadable` is reported and repaired like damage, but nothing is given up for it. A start of one node fails, a node of three asks its leader for the rest of the log,
and a peer does not call its copy damaged. Recovery counts every failed read, also those that only made the log's end look torn. Retrying the read would only have moved the limit.

**Tests.** `TestUnreadableBlobIsLostOnlyOnceAbandoned`, `TestFailedReadsDuringAStartLoseNothing`, `TestPeersUnreadableCopyDoesNotCountAsDamaged`.

**Cost.** On one node, a permanently unreadable sector blocks its message until `accept-damage`. In the unflushed log, it stops the start until the store is copied or restored.

A second tester (a model) showed that such a sector in a queued update also prevented every start. One node now drops that entry after 30 s of failed reads, and its ticket becomes unknown (`TestUnreadableLogEntryIsDroppedOnlyOnRequest`).
