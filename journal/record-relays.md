# Record relays by default

## Problem

Finding a contact whose relay has died, and the release lease, both need three record relays that do not die
with the user's own. At 7266670 an operator had to list them by hand.

## Options

| Source of the list | Why not |
|---|---|
| Compiled into the program | One party decides, and the list ages |
| The relays that this one exchanges mail with | `/info` would publish whom its users write to |
| The relays of the user's contacts | The choice would reveal contacts to the record relays |
| Relays pass on a public list | Chosen. `relay init` asks for one known relay. |

A relay lists another only after it has asked that relay itself, and drops one that is closing. Each answer
is a random sample, [except at a sign-up](shared-record-relays.md). The user's own relays fill the remaining positions.

## Quotas

A record relay charges the vouching relay, so 33 accounts could use up the quota of all its users. The voucher
now limits growth per account and per client address. Large records and new accounts get only a part of its quota, and a write
that does not grow a record always passes, so an existing account can still move.
