# Limits of holds and leases that remain

These were argued, and none was tried.

| Limit | Why it remains |
|---|---|
| A change that reaches no relay before the release costs a second set | The holder cannot know of it, and reach needs both releases |
| `move --now`, then or concurrently a further change | The first set has left. That is what the option asks for. |
| A replacement of record relays that is concurrent with a move can cost a set | The merge has a greater version, which is announced. Comparing lists instead would change `RequiredVersion`, on which devices of released versions must agree. |
| A repeat to a stock relay after a takeover or a forced release | The second holder cannot tell a holder that stopped before sending from one that stopped after. A Vostok relay answers a [query](update-deliveries.md). |
| Two addresses of a contact that drain into one mailbox store two copies | The slices have different key packets, and the payload alone is no key, because every co-recipient knows it and could suppress the update |
| A dishonest holder reports deliveries that it has not made | It needs receipts that the contacts' relays sign |

`TestKnownIssueTwoAddressesDrainIntoOneMailbox` shows the two addresses.
