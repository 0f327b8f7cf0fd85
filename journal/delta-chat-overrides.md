# What a drain may assume about Delta Chat

Delta Chat knows no drains. A move link, a subscriber's relay list and `relay forward` start an *override* for it, and each assumed more than the relay knew.

## Getting the relay list from every device

Core 2.62 sends a new list only to members of accepted chats. The postmaster's direct chat is accepted only on the device that has scanned the code.

| Option | Result |
|---|---|
| Give subscribers the move link, and stop promising a drain | The link is given too. Alone, it starts nothing for a user who adds another relay by hand. |
| Require a reply, whose copy accepts the chat on the other devices | Not built. It adds a step, and deleting the chat still ends the drain. |
| A group | Not built. By the source, it is a request unless the direct chat is accepted. |
| A channel | Chosen. The core creates the chat of any encrypted message with `Chat-List-ID` as accepted, and its owner gets the lists. Each notice creates it again. |

## When the address is retired

The drain ended 30 days after its start, also if the app still used the address. It now ends 30 days after the last login or open connection, but use does not extend it beyond a closing date:
the notice tells users to keep the relay until then, and the relay could never be switched off. Ending the forward and keeping the address was rejected, because the user may remove it the next day.
An address in use keeps draining, so its mail expires only when the mailbox is full.

## What a new target gets

The app forgets a deleted handshake at its next daily housekeeping, and any other deleted message once that is two days old. A replay then counts as new.

| Change | The new target gets |
|---|---|
| An earlier target stays | What that has not confirmed. If it is removed later, also the mail of the day before the addition. |
| A relay list replaces the target | The same, and the mail of the day before the list was signed. The app stops fetching before the list arrives. |
| An operator or a move link replaces it | Everything, since the earlier target may have been wrong |
| The earlier target's relay is down for a minute, or has no such mailbox, within 15 minutes of the change | Everything. The queue needs up to 5 minutes to notice an outage, and a repeat is better than a loss. |

So a join request of the last day can still be repeated when the earlier target is removed. A shorter period would lose mail if the device's clock is ahead and its update is late.

We hoped that the sender address of the list would show whether the app can reach the earlier target. Core 2.62 sends it from the added address, whether or not the earlier one works.
A delivery query does not tell either: it hides a fetch for a week.

## Mail at a target that is blocked for the user

The rules above lost the older mail at a relay that works for other relays, but not for the user. `013c8072` had forwarded it.

| Option | Result |
|---|---|
| Forward everything when the earlier target is removed | Not built. Every second move would bring back deleted messages. |
| Skip only what a query reports as fetched, at once | Not built. The report comes a week late, so every second move would repeat a week. |
| A new query for "unfetched for a day" | Not built. Any sender could then see on which day a user was online. |
| Query daily for 8 days, and then forward what is not fetched | Chosen. A Vostok target causes neither a loss nor a repeat, and the mail of a blocked one is 8 days late. |

Chat from Delta Chat has no delivery ID, so an override derives one from a random salt and the UID. Mail from before the drain gets none: the target may have got it directly, and
a mailbox that has deleted it stores a repeat with a new ID. Such mail counts as fetched if the old mailbox or the next message says so.

A stock relay reports nothing, so a ban there cannot be told from plain use. Its removal forwards everything, as on `013c8072`. So does the end of a drain that a
closing date cuts short, and minimizing the relay.

The catch-up of an old address that is added again had the same gap. The app searches only once, when no evidence exists yet. So the relay omits only what a target reports as stored or fetched,
and 8 days later moves whatever is not fetched to the end of the mailbox, where the app takes it for new mail.

## Repeats that remain

In each case a repeat and a loss look the same when the relay must decide, and waiting 8 days would delay mail in plain use or after an ordinary fault.

| Repeat | The other case |
|---|---|
| The last day of a replaced target | The app stops fetching before its list arrives, so that mail is often unfetched. |
| The catch-up of a user with several devices | A fetch by one device says nothing about another, which may have missed the move. |
| A connection that breaks after a restore | It is the first contact of a new device, which would skip all stored mail. |
| A relay that has died in the week of a fetch | Without read receipts, no evidence of that fetch is left anywhere. |
