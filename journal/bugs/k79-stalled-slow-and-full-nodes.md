# One stalled, slow or full node misled or delayed the others

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Deleted mail stayed on the healthy nodes | Their logs waited for a stalled peer | They do not | `TestStalledFollowerDelaysNoPurgeOfTheOthers` |
| The same after the stall, in a second tester's case | The peer had no room for its snapshot | A purge waits for no peer that needs one | `TestFollowerWithoutRoomForASnapshotDelaysNoPurge` |
| A node that refused users answered `/health` with 200 | A follower needed only a leader | It must also be fast enough, and have its reserve | `TestSlowOrFullFollowerIsUnhealthy` |
| A failover took almost 6 s | An unfit node refused the only candidate, and still abstained | It campaigns once it has refused one for its log | `TestFollowerCampaignsEarlyOnlyWithEvidence` |

**Cost.** A node that was stalled during a purge, or for 256 MiB of log, needs a snapshot. An unfit winner causes one more handover.
