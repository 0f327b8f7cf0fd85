# A snapshot ended the majority, or crashed a node whose store is a mount point

**Found by** an independent tester (a model).

**Cause.** A follower that deleted its store to make room forgot its promises, and so waited for the dead third node. A snapshot was
installed by renaming the directory `store`.

**Fix.** The running process knows its own term and log, and uses them as the third node's bound. Refusing to make room would have left the
relay down too. Snapshots are staged in `store/raft`, and the entries are moved instead of the directory. One rename decides, and
each start completes what a crash interrupted.

**Tests.** `TestFollowerThatMakesRoomStaysInTheMajority`, `TestSnapshotReplacesAStoreThatIsAMountPoint`.

**Cost.** One rename per file of a snapshot. A damaged store is now kept in `store/raft/damaged`.
