# Low disk space stopped a relay

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two smaller followers filled up, and no leader remained | Only the leader's disk was checked | New mail also needs a follower with its reserve | `TestReserveIsKeptOnAMajority` |
| After that fix, `node list` still let the other follower be stopped | Its verdict ignored the reserve | A full node is no redundancy | `TestRelayWithAFullNodeIsNotRedundant` |
| The collector filled the disk, and blocked every write | It never compared a copy with the free space | Collection, repair and the purge's compaction copy only what leaves 16 MiB | `TestCollectorCopiesOnlyWhatFits` |
| One refusal blocked a queue | Its notification was refused, with the settlement | Settlements may use the reserve | `TestRefusalIsSettledOnALowDisk` |
| Logins failed | Recording the login's time was refused | The next login records it | `TestLoginSucceedsOnAFullDisk` |
| Deleted updates freed nothing | The rest of a pack could not be written | That may use half of the reserve | `TestDeletedSlicesLeaveTheirPackOnALowDisk` |

**Cost.** Three nodes defer mail as soon as the second smallest disk is low. With under 80 MiB free, a mostly live file is freed only
after further deletions. Punching holes would avoid that, but backups and snapshots share the files.
