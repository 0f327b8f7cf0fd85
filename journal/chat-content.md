# Amendments, timers and order

## Problem

A reply from Vostok turned off disappearing messages for a whole Delta Chat group, because core reads
a missing `Ephemeral-Timer` as "off". Edits and reactions appeared as new messages, deleted text stayed,
and `history` showed the order of arrival. Reading core's `receive_imf.rs` and `mimefactory.rs` gave the
rest of the state that silence or normalization resets:

| State | How we reset it |
|---|---|
| Timer | By omitting the header. Repeating it is not enough: a reply that crosses a change would roll it back, unless `References` names a message with the same timer. |
| Group name | Names were cut to 100 characters. In a timestamp tie the smaller name wins, and a prefix is smaller. |
| Member list | A core with a stale list adopts ours, and we left out members without an address. |

Avatars, descriptions and the user's own bio are changed only by an explicit header, or are ours alone.

## Amendments

Core applies an edit when it arrives, and drops it if the original is missing. With several addresses
and resends, that order is not rare here. So an amendment is a hidden row of the messages table. It is
deduplicated, resent and copied to siblings like any message, and applied whenever it or its target is
inserted. A property test permutes 12 mails, forged ones included, and requires one result.

Core sends a large file and its text as two mails under one ID. Merging them into one row was rejected:
a program that pages by ID would never see the file.

## When the timer starts

Core starts it when the user reads a message. Vostok has no read state, and a headless profile would keep
everything. It starts when the device stores the message. The cost is that `run` can expire a message that
nobody has looked at.

## Order

Sorting by `Date` fails for a clock that is ahead, since clamping to the arrival restores the order of
arrival, and for two messages in one second. The position is therefore computed once, at insertion, from
the date, the parent in `References` and the author's neighbouring messages. Those count only within an
hour, or one message from a clock 10 years ahead would hide all later ones above it.

## A tie of relay lists

Core can sign two lists in one second. A signed message dated after that second shows which was last, and
we implemented that. Two property tests failed, rightly: the promise is that a list moves only to a newer
version, and two devices of one account could flip it back and forth. It was taken out before it landed.
