# Limits of moves and records that remain

These were argued from the code, and none was tried. [The relay's](limits-relay.md), [the client's](limits-client.md) and
[the holder's](limits-holds.md) have the others.

| Limit | Why it remains |
|---|---|
| An update that a contact's relay loses is sent again only once a device is online | A holder would keep all contacts' addresses for 30 days. After a death the contact has a new address, and only a device can look that up. |
| A stock relay's bounce leaves an update counted as delivered | By then the holder has only the tag, and delivered tags only grow. The one report that withdraws a delivery names a domain: each bounce would repeat the update to all contacts there, and cause the next bounce. It needs a report per address, and so the addresses kept as above. |
| A contact on a stock relay who is offline for 20 days loses the update | Nothing shows whether they have fetched it. They get it again when they write to a removed address. |
| With only stock relays, the device must be online at the release | No relay of the user holds updates. |
| A contact whom one device alone knows waits for that device | Nobody else has the key. It now [sends the update however late it returns](bugs/k58-sender-to-removed-address.md). |
| Two users who leave dead relays with `--retire-locator` lose each other | Each has asked not to be found by those who hold the old certificate. It needs a record per pair of contacts, up to 5,000 writes a move. |
| If most of a user's relays claim a time near 2106, the versions are used up | The device cannot tell that from its own clock being wrong, and contacts have stored the version. |
| An account stops at 1,000 changes | States merge by union, so any device that was offline would bring removed changes back. It needs a new format. |

## Leads of the testers

| Lead | Result |
|---|---|
| No contact got one user's list, once in CI | `TestSupersededRecipientsAreNotTakenForBlocked` covers the cause that was found by reading. The run was never reproduced. |
| A sibling that never saw the upload misses the holder's restore | One schedule for it passed. |
| An upload keeps a blocked contact's address that only a sibling knows | [Reproduced and fixed](bugs/block-on-stale-sibling-misses-address.md) |
| A relay that defers every submission keeps the second from being tried | [Reproduced and fixed](bugs/full-relay-blocks-second-relay.md) for a full disk |
| Beyond 2,048 failing addresses, the others count as held | Not run. They are retried all the same; `status` stays at `released`, so `move --wait` does not end. |
| `status` prints a version that a replacement of record relays has raised | By reading, that is the version of the printed list, and the progress is about the same addresses. |
