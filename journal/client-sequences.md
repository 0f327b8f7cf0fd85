# The engine owns each sequence of the client

**Problem.** The client's imports pointed downward, but its calls did not. `chat`, `contacts` and `locate` had eight
function fields through which they called `engine`, `outgoing`, `move` and `siblings`. A send ran `engine`, `chat`, `engine`,
`outgoing`, `engine`. Two layers could each fetch the waiting mail, so a context value suppressed the second fetch, and the length
of its timeout selected its mode.

| Upward call | Now |
|---|---|
| `Refresh`, `SubmitOutgoing` | `chat` validates and queues. `engine.send` fetches before and submits after. |
| `ApplyContactSync`, `ApplyAccountSync` | `engine` selects the package by the mail's header. |
| `PlanRepair` | `ApplyChat` returns the sender's earlier row, and `engine` passes it to `move`. |
| `IsListHiddenFromSender`, `QueueContactChanges` | They needed nothing from above, and moved down. |
| `ListUnreached` | `locate` imports `move`, which never imported it. |
| The context value for "has fetched" | An argument |
| The timeout as the mode | `refreshPurpose` |
| The context value for a local watch | A property of the simulation's network |

**Options.** The review proposed services that return effects, like raft's `Ready`. A device's effects are already rows that
one transaction stores and a later step reads, so a second representation would only copy them. It was not built.

Three context values remain: the skip list, the shared connection and the pinned session. Each selects a connection inside an
`http.RoundTripper`, to which only the request's context can carry anything.

**Check.** Virtual-time seeds 1 to 150 gave the same totals before (cc416306) and after, in every count of checks, resends,
repeats and exemptions, at 464 and 463 CPU-seconds. Arguments are still validated before the fetch. One visible difference is
known: if both submissions of a `Join` fail, it logs two lines instead of one.

## Names

| Before | After |
|---|---|
| `sighting`, `voucher` | `LastSeen`, `authenticatingRelay` |
| `census`, `Unfitness`, `Keeper`, `Book`, `Facts`, `pass` | `AccountCounts`, `Ineligibility`, `Manager`, `ContactIndex`, `OwnRelays`, `reconciliation` |
| `claim` of an automatic move; of a download | candidate; lock |
| `clock.Mark` | `clock.Reading` |
| `epoch` of the mailboxes; of a locator or of the release keys | incarnation; rotation ID |

Stored, wire and released names stay, such as `relay.Census`, `Report.Unfit`, `Clock.Mark`, `XEPOCH` and the report's key `excused`.
Earlier entries of this journal use the old names.
