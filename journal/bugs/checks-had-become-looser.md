# Some checks had become looser

**Found by** a second reader (a model), who compared the checks with those of dcdf494.

| It accepted | Cause | Rule now | Test |
|---|---|---|---|
| A missing update as `all_copies_destroyed`, although its only possible holder ran | A relay that was removed between the request and the save counted as a possible holder | Only relays that exist at the save | `TestRelayThatIsRemovedBeforeTheSaveIsNoHolder` |
| A repeat while any two record relays were down that the user had ever had | `listRecordOutages` took their union | Two of one certificate, with a list that was announced in that period | `TestOutageOfRecordRelaysCountsWithinOneCertificate` |
| In `scenarios/faults`, a device that needed over an hour to reach the state that one sync should give | The final phase had replaced the audit of the devices | Both happen, and the history is judged up to each | `TestRunIsJudgedBeforeAndAfterItsFinalPhase` |
| A delivery that was still owed after the final phase, except in the soak | Only the soak read the exemptions | The checker reports it, in every run with a final phase | The same |
| Any violation in four tests of `internal/client/move` | They leave a contact out in a way that the checker cannot see | Only `reach` for that contact is exempt | Those tests |

Seeds 1 to 1,000 passed under the new rules. Seed 197 later showed [a bug](immediate-move-releases-merged-list.md).

A further reading (by a model) compared the checks with those of 0201f1a:

| It accepted | Rule now | Test |
|---|---|---|
| A second set as `change_published_late`, although an online sibling saw the interrupted change after a second | The requesting device counts only if no sibling saw the list within 3 minutes | `TestInterruptedChangeThatASiblingSeesImmediatelyIsNoCause` |
| The same, if that sibling went offline, although the requesting device ran throughout | Only if neither device could publish the change | `TestSiblingThatGoesOfflineIsNoCauseWhileTheRequestingDeviceRuns` |
| In `test/blackbox`, one set twice with different key packets, for any cause of a second set | [Only after an outage](failover-divides-a-set.md) | `TestEveryCheckCanFail` |
| A linked device that ignores a recorded deletion; intact mail that is missing after `accept-damage` | Both are asserted again | `TestDeletionInTheAccountRecordEndsWithAMessageOrANewDevice`, `TestUnreadableMessageBlocksNoMailAndReturns` |

**Cost.** A run with a final phase syncs each device once more, and its checker keeps the history twice.
