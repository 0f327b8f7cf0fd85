# A read error discarded the only log or store

**Found by** an independent tester (a model). One `EIO` during a start of a growing node 1, or in `node detach`, lost 21 of 21 confirmed messages. One in a table set the only store aside.

**Cause.** A node assumed that a leader would resend whatever it could not read.

**Fix.** `detach`, and a node whose rows name it as the only voter, fail before the log is cut. Node 1 sets no store aside for a read error, since only that store says whether another node has a copy.

**Tests.** `TestReadErrorTruncatesNoLogThatNoLeaderWouldResend`, `TestReadErrorDoesNotSetTheFoundersStoreAside`.

**Cost.** If a permanent read error keeps the store of node 1 from opening, the operator must empty it. The other two nodes serve meanwhile.

## The fix was too narrow

**Found by** a second tester (a model), who started the last surviving node with a read error, and detached it afterwards: the start had cut the log, and 21 of 21 messages were lost.
An error that began with the second read of the log also cut that of a sole voter, and nodes 2 and 3 set their store aside for one.

**Fix.** No node knows at its start whether another copy exists. So a read error fails the start of every node, as it does on one node, and the exceptions for node 1 and `detach` are gone.
Keeping the cut entries until a leader answers would preserve the automatic repair, but needs a second log that `detach` must merge.

**Test.** `TestReadErrorDuringAStartLosesNoEntry` lets the errors begin at each read of a start.

**Cost.** With a permanently bad sector in its unflushed log, or in a file that opening needs, a node exits until the operator empties its store. The other two serve meanwhile, but if one of them restarts, it needs `node continue`.

**Open.** After a power loss on all nodes, one bad sector thus stops the relay until the operator acts; `dcdf494` serves unaided. With a random bad sector, a third tester (a model) saw a follower exit at 11 of 74 starts after SIGKILL, and lost no message. Undoing the fix would trade that outage for lost mail, and the second log was not attempted. `TestKnownIssueReadErrorOnOneNodeStopsAllAfterAPowerLoss` shows it.
