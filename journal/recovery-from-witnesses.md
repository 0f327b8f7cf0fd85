# Recovery from the witnesses is part of serving

**Problem.** Fourteen reproductions on real processes showed that a restored relay gave addresses away and lost bans, drains and settings, although its witnesses
had them. The [first design](witness-copies.md) recovered in the background, for 30 days, from memory, and took silence for absence.

**Rule.** One function records a loss, for good. From then on no missing account is created before its copies are read, and they are applied in the same transaction.
The options below were compared by reasoning unless they have a measurement.

## A silent witness

| Option | Outcome |
|---|---|
| Accept the name | The bug: 13 of 24 addresses were taken while one witness was down. |
| Two answers of three suffice | Not built. Copies of release 013c8072 are on one witness only. |
| Wait for ever | Not built. One dead relay would end the sign-ups of Delta Chat years after a restore. |
| Defer chosen names; give the witness up after 7 days in which another answers, or by a command | Chosen. Issued credentials prove themselves, so Vostok's sign-ups never wait for a silent witness beyond the timeout. |

Copies now go to all three witnesses, so giving one up loses nothing unless the others were down from the change until the loss.

**A restored relay that has never had a witness** still accepts a lost chosen name. Nothing on the machine tells its owner from a stranger. Deferring all chosen
names has no event to end it, and locks out every owner of a lost account for certain, to stop a stranger who must know the name and come first. A disk copy that
reaches no witness does not know of its loss. Both remain in `docs/guarantees.md`.

## A snapshot of the same run

| Option | Outcome |
|---|---|
| Treat every crash as a loss | Not built. Each crash would read 12 records per account, and make sign-ups depend on other relays for good. |
| Raise the generation with each copy | Not built. An old store that serves while a witness is down soon passes that witness's generation, and the loss is never seen. |
| Write the commit position with the copies, in one record per epoch | Chosen. It needs no commit, no later run overwrites it, and the lineage says exactly whether the store has it. |

Mail writes no copy, and the reproduction rolls back within a second of a fetch, so UIDs need more. One node skips after every crash. The skip of a restore, at least 65,536, would use
up all UIDs in a day of restarts, so this one is 1,024 to 32,768, and a start that fails does not repeat it.

The first version skipped on three nodes too. An existing test then showed 2,049 instead of 1 as the last UID after a kill of all nodes, which it forbids. Three nodes now write their position every
5 s instead. A rollback of all three to snapshots from the last 5 s before their end can still reuse UIDs.

## The outbox

Pending copies were in memory, up to 65,536, and a restart lost them. They are now rows, one per name, with a cursor per witness. The first version kept the backoff of up to 10 minutes. A
test showed that a witness that had just returned then lacked a new value while the other was down, so the limit is a minute.

A copy that is applied keeps its revision and is not written again. Otherwise an outdated copy would replace a newer one on a witness that was silent.

## Cost

Measured by `TestMoveCostsTheRelaysTheExpectedOperations`, for all relays together, on an idle network:

| One move | Before | After |
|---|---|---|
| Record operations | 13 | 18 |
| Transactions | 8 | 10 |
| Signature checks | 3 | 3 or 6 |

Three of the five operations are the position, which the copies of a busy relay share. By calculation, a shutdown with 350,000 movers stores 270 MB on each witness instead of 90 MB, and a scan
reads 12 records per account instead of 6. The delivery of updates is unchanged.

## A regression: an earlier installation's copies

An independent test of these fixes deleted a relay's store, set it up again with the same keys, and restored a backup of the second installation. The first one's shutdown notice and blocks returned. A new store had no base revision, so any copy was newer. A store now takes its time of creation as that revision. `TestRestoreIgnoresTheSettingsOfAnEarlierInstallation` shows it.

## A regression: one refused copy stopped the outbox

A witness admits a record above 16 KiB only within half of its quota. The same test made the copy of 450 invitations that large, and no later ban or account was copied. The outbox now passes a large copy that a witness refuses, and logs that. `TestLargeCopyThatAWitnessRefusesHoldsBackNoOther` shows it.

It found two more effects, which remain:

- The UID skips of some 65 crashes exceed that of a restore, if the restored relay reaches no witness. Any crash may be a snapshot, so a bound on their sum would only move the reuse there. `TestKnownIssueOldCopyServesWithoutAWitness` shows it.
- A store that was restored before the upgrade counts as having lost commits. That is intended, but if its only witness has died, chosen names are deferred until `relay accept-damage --accept-loss`.
