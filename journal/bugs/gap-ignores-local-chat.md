# Chat between two users of one relay was lost, or repeated, around a gap

**Found by** independent testers (models), as two symptoms.

| Symptom | Cause |
|---|---|
| After a crash that lost nothing, a sibling sometimes repeated recent chat | A gap started at the last mail from another relay, or at the last saving of the clock, which is up to 5 minutes old. Later local chat seemed to be inside it. |
| After a disk rollback within 10 minutes of a message, no sibling repeated it | An attempt without a ticket may arrive up to 10 minutes after its submission, so it was not certainly inside the gap. |

The second hid the first unless the outage was long. We reproduced the first in virtual time, and did not have the tester's run.

**Fix.** The relay stores the time of each local delivery, and a gap starts no earlier. Local chat is stored by the commit that accepts it, so its submission decides whether it is inside a gap.

**Tests.** `TestSiblingNoticesAnEarlyRollbackOfLocalChat`, and `TestLosslessCrashRepeatsNoLocalChat`: 0 resends after outages of 5 seconds, 2 and 25 minutes, against 0, 0 and 2.

**Cost.** One more row, in a new table, which each submission with a local recipient rewrites. On a relay that publishes gaps but lacks that row, a restart makes
siblings repeat up to 5 minutes of local chat. So does a sending device whose clock is ahead, for that many minutes.
