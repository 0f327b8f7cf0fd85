# Closing chat only on evidence

## Problem

Independent fault tests found five ways in which lost chat showed as `delivered`, and four mixes with `8252bf8` in which it was never sent again.
The opposite mistake has a cost too: Delta Chat forgets the Message-ID of a deleted message after two days, and shows a repeat again.

## Options

Only the chosen options were built; the others were compared by argument.

| Question | Option | Outcome |
|---|---|---|
| A move to a list without a flagged address | Resend all that is absent | It repeats up to 14 days of chat to Delta Chat. |
| | Ask the former relay, and resend unless it says `fetched` | The first guess. A relay says `stored` for the whole week of a fetch, so it repeats that week. |
| | The same, but wait 8 days while it says `stored` | Chosen. A banned or deleted mailbox causes a resend after 10 minutes, and an unfetched one after 8 days. |
| A Vostok user leaves a stock relay | Resend all | It repeats 30 days of chat at each such move. |
| | The mover uploads IDs derived from the Message-IDs | Chosen. It costs one upload, and one more ID per question. A mover of an earlier release gets the repeats. |
| A ban or a deletion voids a receipt | The relay begins a new lineage | Each ban would cost a query for every open delivery to that relay, and repeat mail without IDs. |
| | Replace a lost second copy at once | It repeats fetched mail although a listed relay has it. |
| | Keep a position per address, and poll the last copy | Chosen. After a restore, those deliveries are queried every 15 minutes for 3 days, and then daily. |
| Relays without a link | Show the mail as unconfirmed | Kept for earlier releases, but it repeats nothing. |
| | IDs on `/mxdeliv`, and queries over HTTPS | Chosen. [An earlier entry](unlinked-relays.md) rejected it because the sender is unknown; the limits now apply to the client's address. It costs one more request per batch. |
| Chat through a relay of `8252bf8` | Keep that protocol | It brings back the inferences from clocks. |
| | Resend it all at the upgrade | It repeats every message since, also to Delta Chat. |
| | Keep it open and unconfirmed, and apply the rule for [mail without IDs](mail-without-ids.md) | Chosen. |
| Delta Chat has fetched, and its relay dies that week | Report the day of the fetch | It tells senders more than the promised week. |
| | Recheck daily | Built, but it only shortens the window from 14 days to the end of the week. The reproduction had a fetch 3 days before the death. |
| | Also ask for read receipts, and count replies | Chosen. The recipient's setting decides, and each read costs one small mail. |
| A file that was refused for its size | Retry daily, or after each restart of the relay | It uploads up to 50 MiB 30 times. |
| | Compare with the announced limit | Chosen: `SIZE` for the own relay, and `/info` through the query for the recipient's. Without a limit there are two retries. |
| A crash hides a submission, and a block follows | Commit the attempt first | It adds an fsync to every send. |
| | Query once after the cancellation | Chosen. The message shows as failed until the device is online. |

## What stays open

- Without read receipts, a relay's death within a week of a fetch still repeats the message to Delta Chat.
- A Delta Chat user who leaves a stock relay, and has never sent a read receipt, gives no evidence, so older chat is still closed by its date. A ban and plain use then look the same to
  every party. Resending would repeat 30 days of chat, with the deleted messages, at every such move.
- Mail without IDs still depends on two clocks and on a witness. A Vostok recipient could upload the derived IDs at the upgrade too, but
  the released clients do not, and the sender cannot tell them apart, so each would get 30 days of repeats.
- filtermail sends no bounce for a forward, so a drain cannot see that refusal.
