# Order, deletions and timers without the receiver's clock

## Problem

A row's position came from its date, its parent and its author's other dates. The last of these assumed one clock per author, so a slow linked device reversed or moved
messages. Three more bugs compared the dates of two devices: a digest left out messages dated in its future, a contact's deletion lost against a fast
device's group message, and a linked device judged a message's expiry by its own clock.

## Order

Each message now has a stamp: the time, or the chat's greatest stamp plus 1.

| Option | Outcome |
|---|---|
| Sort by the stamp, capped at the arrival | Receivers cap differently. A question from a fast clock that arrives after its answer sorts after it. |
| Sort by the stamp alone | One fast clock puts the chat last in the list of all messages for a year, and Delta Chat's dated messages in its middle |
| The stamp orders, and the date only places a row between its neighbours by stamp | Chosen. Stamped rows never move, and all devices agree (`TestStampsOrderAChatUnderAnyClocksAndArrival`). |

The first two were rejected by argument, not built. Delta Chat has no stamps, so its messages keep the rules of parent and author, with two corrections: an earlier
message of the author outranks a later one, and a row moves behind its author's previous one only if it was stored after that.

Adding 1 to the greatest stamp was too little. After one message from a clock that was a year fast, a member who had blocked its author or deleted it wrote before it, which
8252bf8 got right, and concurrent messages were ordered by count for a year. A device now stores how far a chat's stamps are ahead of its clock, and adds that lead.
A message whose writer had not yet fetched the first fast one still sorted before that. A receiver could correct this only from its own arrival times, and devices would then disagree.
So the writer corrects it: `SELECT` tells the relay's time, and a device that is ahead of all its relays stamps by that, and lowers the stamps of what it has not submitted yet.
Asking `GET /info` instead would have added a round trip to each `vostok send`. The lead remains for senders on stock relays, which tell no time.

## Comparison of linked devices

A device now compares a digest with the rows that it had when it read that mail, since both devices read one mailbox in one order. Covering all rows instead would
start an exchange of inventories whenever a message follows a digest.

## Deletion of a contact

A version vector over the user's devices was planned. The deletion's date was already raised above the last sighting, and every device compares sightings with it.
Raising it above the user's messages to groups with that contact as well gives the same result, without a new field.

## Timers

A message carries its expiry by the relay's clock, which the device already measures if it has a timer, and linked devices stop sending at that time. Each still shows the message
for a whole period from its own fetch. A change of the timer is dated above the previous one, and stamped messages are merged by that date alone.

A device measures the relay's clock after a fetch, so the fetch must not apply the deadline: a fast device then never resent a one-to-one message. A stock relay has no API for the
time, but its web server sends a `Date`. That sets only the deadline, and postpones no expiry.

On a stock relay, a restored profile could not tell fetched mail from unfetched, and restarted its timers. That was judged impossible to fix, but IMAP has keywords: a device
now sets one on what it has stored, for one more round trip per batch on such relays. `\Seen` was not used, because a relay may delete seen mail earlier.

A stopped clock that is corrected after a reboot still expires an unsent message. The device has the same input if it was off for that long, and the message must then expire.
