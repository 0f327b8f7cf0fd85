# Limits of holds and leases that remain

These were argued, and none was tried.

| Limit | Why it remains |
|---|---|
| A change that reaches no relay before the release costs a second set | The holder cannot know of it, and reach needs both releases |
| `move --now`, then or concurrently a further change | The first set has left. That is what the option asks for. |
| A device of 7266670 announces each change again | That program cannot be changed |
| A replacement of record relays that is concurrent with a move can cost a set | The merge has a greater version, which is announced. Comparing lists instead would change `RequiredVersion`, on which devices of released versions must agree. |
| A repeat after a takeover or a forced release | The second holder cannot tell a holder that stopped before sending from one that stopped after. Only the mailbox could drop the copy, which needs a new field in every update and a row for each delivery. |
| Two addresses of a contact that drain into one mailbox store two copies | The same: the slices have different key packets, and the payload alone is no key, because every co-recipient knows it and could suppress the update |
| A dishonest holder reports deliveries that it has not made | It needs receipts that the contacts' relays sign |
| A contact's new address, learned while their former relay may have the update, waits for the hold of a further change (seen: 32 minutes) | A device uploads only its newest version. A shorter hold would cost that burst a second set. Repairing the earlier version needs evidence for two versions at once. |

`TestKnownIssueSecondUpdateInABurst` and `TestKnownIssueFurtherChangeDelaysARedirect` show the takeover, the two addresses, the last
row, and the [step of a holder's clock](bugs/k60-several-sets-per-burst.md#not-fixed).
