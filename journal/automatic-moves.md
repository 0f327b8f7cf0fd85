# Automatic moves

## Problem

A running client that had a shutdown notice stayed through the closing date and the relay's death. Moving it
is easy. The difficulty is that up to 16 devices of one account, which may not hear from each other, must make one change,
and that 350,000 accounts must not act in the same minute.

## One change

| Option | Outcome |
|---|---|
| One elected device moves | Not built: it may be the one that never returns. |
| The whole change is deterministic, its time included | Not built: a device that returns after 40 days would date a change whose hold and drain are already over. |
| Changes with one ID merge, and the later time wins | Not built: the earlier version would vanish from the history from which the release record is computed, although a holder may have its upload. |
| Equal login and ID, and nothing else | The list is right, but there are two changes and two uploads, and a refusal of one device gives the account two addresses. |
| A compare-and-swap on the target's copy of the account record | The first version (e8f6d28f). In 363 generated runs with 552 moves, it made two changes in one run with record relays: two devices returned together, only one had the notice, and they claimed on different relays. |
| A compare-and-swap on the first record relay that answers | It took the record relays from after the change, and went only through the new relay. Two devices that synced together made two changes in 4 of 4 runs with Postfix and Dovecot as the target, and in 1 of 5 with different targets and the record relays down. A target that is a record relay also changes the order. |
| The same among the record relays and own relays from before the change, through any own relay | One change in all of those runs. One more request between relays per move. The loser leaves an empty account behind if its target was another. A write that lost its reply still took effect, and devices that reached different first relays both won. |
| A claim in a record of its own, offered to all those relays in order, each device continuing with the claim that it finds (kept) | One change in both of those cases, which made two before. A claim that loses is never merged. It costs an account with several devices five writes, and one with a single device none. A device that went offline after its sign-up still saved a second change, so one whose claim gets no answer now tries again later. |

The login is still derived, so a crash after the sign-up costs no second account. The devices start 20 seconds apart, so
that normally only one signs up and encrypts the updates. That does nothing for devices that return together after the time.

Two of those 363 runs had no record relays, and there the devices never found each other again: one had moved, and the other, which knew only
the dead relay, selected a partner. Two rules removed that. A device without a working record relay reads the account record
on all of its candidates. And once a device without the notice can move too, all devices put the partners before the suggestions.

One of 5,000 users in `scenarios/automatic-move` sent two sets, because the losing device's change appeared in the record minutes later. The likely cause, which a test
reproduces, is a write that the first record relay applied without answering. Writing only to a relay that had just answered a read narrowed that,
but a relay that stalled between the two still caused a second change. The separate claim replaced it.

After a move from a dead relay to a stock relay, no record has the change. A sibling that returned 40 minutes later made its own, and the contact got a
second update, in 2 of 2 runs. The sibling derives the same login, so it now reads the first batch of that mailbox, where the first device's state is.

The merge before a move went through the relay that asks for the move. After a sibling's `move --no-forward`, that relay could withhold the change, suggest an
accomplice, and so get into the hidden list. A direct read of the record relays costs three TLS handshakes per move of an account with several devices.

## The weights

A manual move asks each suggestion for its free accounts. That figure falls during the surge, so two devices would draw from
different weights. The closing relay therefore reads them once, and publishes them with the notice.

## Requests

The client used to read `/info` only after a notice mail. Partners must be known before the relay dies, so it now does so
daily, on the open IMAP connection. Asking the partners at each lost connection would turn a relay's restart into one TLS handshake
per online user on each partner. A running device waits 10 minutes first, and a starting one asks at once.

## What the generated runs showed

Of the first 248 runs, three ended with a user on a dead relay. The one that was traced had moved there by hand and gone offline, so the device had never
read that relay's partners. They are now stored from the answer to the sign-up, and all three pass.

The first version acted on a partner's closing date only if the partner also reported an outage, which takes one to two hours, and then spread those moves over another hour. Devices that have
missed a whole notice period return at different times anyway, so they now move at once.

The checker knew one kind of device without a relay: one that stays so to the end. For a while it also exempted the time until such a device's own automatic move.
Since devices look for the record on their targets, that would only hide a failure of the search, and 310 fresh automatic seeds pass without it. It is removed.

The demo failed at first, because the scheduler rounded every wait up to 5 seconds.

## The second run with 5,000 users

At 41364562 nobody sent a second set, but the run failed on 3 chat messages. Each offline sender wrote to the closed relay, and read the contact's update 0.1 s
later, in a further `send`. We infer that the fetch before the first had reached its limit of 2 seconds, since the chat p99 was 3.8 s then. A `send` does not query
earlier messages, so the resend came with the sender's next sync. That was in the audit, 10 to 19 seconds after the recipient's. A `send` now queries the deliveries whose facts its fetch has changed,
and resends those that are absent. Querying all that are due would have added a request to nearly every `send`.

## A withdrawal that a device has missed

A device moved on its last notice whenever the relay did not answer at the due time. Waiting for the relay would strand the users of one that dies after its notice. The partners
probe it hourly and report its closing date, so a notice is now ignored while one of them has had an answer without it since.

## A copy of an only device

A profile was put back from before its move, without a record relay, and its former relay died. It moved automatically to a third relay and never read the second, although that was a
partner and had its account record. The search on the partners had been limited to accounts with several devices, and now runs for all.

## A relay that a device has never reached

A device learned of a sibling's move from the account record, and the new relay was dead by then. It knew no partner, so it neither asked about the outage nor moved. The former relay's
partners would not do, since they do not probe the new one. A change now carries three partners from the sign-up. All 16 could fill the record within its 1,000 changes.

## The first target is down when a sibling returns

Without a record relay, only the new relay had the change. A sibling that returned during its outage of 54 s moved to the next target, and the two never merged. Waiting for an unreachable
target would strand an account whose first target is dead. The mover now writes the record once to all targets, so any that accepts the sibling also shows it the change.
