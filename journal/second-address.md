# A second address by default

## Problem

With one address, a relay's death stops all of a user's mail until they have moved, and an automatic move waits 3 days for
certainty. Only Vostok contacts can then look the user up. A second address removes that gap, because every sender already writes to all
addresses. The question was whether it is cheap enough to be the default.

## Cost

Measured at e4b4fc35 on one 32-core machine, with one and two addresses alternating, seeds 1 to 3. Other work kept the load average between
31 and 341, so the CPU times are noisy; the counts and bytes are not. Every run passed the checker. The ranges are over the three runs.

Chat: `scenarios/heavy-chat` with `accounts.address_weights=[1]` or `[0,1]`, `chat.messages_per_second=50` and `waves.0.share=0.000001`.
It has 20 relays and 500 online users, and one message in 20 has 100 kB.

| Per submitted message | One address | Two | Ratio |
|---|---|---|---|
| Deliveries to mailboxes, the sender's own included | 1.20 to 1.25 | 2.39 to 2.50 | 2.0 |
| Relay CPU time | 7.3 to 8.6 ms | 12.9 to 14.6 ms | 1.7 to 1.8 |
| Bytes between relays | 11.4 to 13.6 kB | 26.1 to 31.4 kB | 2.3 |
| Bytes written to disk | 24.0 to 28.5 kB | 39.0 to 46.3 kB | 1.6 |
| IMAP commands | 4.8 to 5.3 | 8.7 to 9.9 | 1.8 to 1.9 |

Updates: the same file without chat, with 3,000 users of 200 contacts, 1% online. About 300 of them replace their address on relay 1
(`relays.first_share=0.1`; with two addresses, `waves.0.share=0.5`).

| Per contact reached | One address | Two | Ratio |
|---|---|---|---|
| Deliveries to mailboxes, forwards included | 1.08 to 1.09 | 2.18 to 2.19 | 2.0 |
| Relay CPU time | 0.38 to 0.44 ms | 0.46 to 0.50 ms | 1.1 to 1.2 |
| Bytes between relays | 474 to 481 | 727 to 757 | 1.5 to 1.6 |
| Bytes written to disk | 1,044 to 1,066 | 1,797 to 1,824 | 1.7 |
| Bytes of fetched updates | 2,328 to 2,344 | 5,446 to 5,463 | 2.3 |

The guess was a factor of 2 throughout. Chat between relays costs more than that, probably because with one address some mail never leaves
the sender's relay. The CPU time of updates grows far less, at this size: the window includes the sign-ups, the holds and the
relays' idle time, and a batch to one relay merely gets longer. A flood that is bound by deliveries should be planned at 2.

Three costs are not in the tables. Each online device holds a second connection. Twice as many users have an address on any relay, so
a shutdown causes twice the moves, each with twice the deliveries. And a second operator sees who writes to the user.

## Options

| Default | Why not |
|---|---|
| One address, and a hint | Users who would follow a hint are those who already move by hand. |
| Three, as in Delta Chat | The third helps only if two operators fail within the same 3 days, for another full copy of all mail. |
| A second address on any relay of the public list | Anybody can enter that list, and would see the user's contacts. |
| A second address for existing profiles too | It would show their contacts to an operator whom they have never heard of, and send a set of updates each. |
| Two, the second on a partner, for new profiles | Chosen. An operator who names no partner has none of the cost. |

## How `init` creates it

Adding it as an ordinary change would make the partner's address the newest, and so the one that sends, and would leave a new profile with a
change to announce. Both addresses therefore form the first list, with the chosen relay first.

At first the partner's sign-up, of up to 10 s, preceded the profile's commit, and a `kill -9` in that time lost the account and its invitation.
The profile is now stored with one address, and its list is then replaced by one with both and the next version. If another command has changed the account
in between, it keeps one address.
Hedging the sign-ups themselves would leave accounts with several operators on a slow network, so only the request for `/info` is hedged.
