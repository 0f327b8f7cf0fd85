# A read error discarded the only log or store

**Found by** an independent tester (a model). One `EIO` during a start of a growing node 1, or in `node detach`, lost 21 of 21 confirmed messages. One in a table set the only store aside.

**Cause.** A node assumed that a leader would resend whatever it could not read.

**Fix.** `detach`, and a node whose rows name it as the only voter, fail before the log is cut. Node 1 sets no store aside for a read error, since only that store says whether another node has a copy.

**Tests.** `TestReadErrorTruncatesNoLogThatNoLeaderWouldResend`, `TestReadErrorDoesNotSetTheFoundersStoreAside`.

**Cost.** If a permanent read error keeps the store of node 1 from opening, the operator must empty it. The other two nodes serve meanwhile.

**Open.** A second tester (a model) started the last surviving node with a read error, and detached it afterwards: the start had cut the log (`TestKnownIssueStartTruncatesAnUnreadableLogBeforeALeaderAnswers`).
A node would have to keep the cut entries until a leader answers. That was not tried.
