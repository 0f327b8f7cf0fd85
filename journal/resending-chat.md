# Sending undelivered chat again

## Problem

A message to a contact whose relay has died waits in the sender's relay for 30 days and then fails,
although the contact has long had a new address. There are no receipts, so the device does not know by
itself which messages are undelivered.

## Options

| Option | Outcome |
|---|---|
| Send everything recent again whenever a contact's list changes | Not built. In a mass move nearly every recent message to a mover would be sent twice, at the relays' peak, although a polite drain loses none. |
| End-to-end receipts | Not built. They double the chat traffic, and Delta Chat sends only read receipts, optionally. |
| Use the relay's delivery status notifications | Chosen. It costs nothing while delivery works, and 5 minutes when it does not. |

The device keeps one row per message and recipient, with the addresses tried and those reported. One
function evaluates a row after each of three events, because they occur in any order: the submission is
recorded, a report arrives, the contact's list changes. A report for a local recipient can be fetched
before the submission is recorded.

## The sender's own relay dies

Then no report ever comes. When a draining address cannot be fetched, the device sends again what that
relay had reported as delayed and what it had accepted last. Recipients drop the duplicates.

## What failed

Rows were first deleted 60 days after the submission, by the device's clock. In `scenarios/faults`, a
device whose clock was a year ahead for a few minutes deleted the row of an undelivered message, which
then stayed `submitted` and was never sent again. Rows of failing deliveries are now never deleted, and
others only when they are both 60 days old and 1,000 messages back. The same review found two more
rules that a wrong clock could break: the window of messages to send again after a relay's death now has
a floor of 20 messages, and the last fetch of an ended mailbox is bounded by attempts instead of days.

Stopping the lookups when a message from the contact arrives looked like a saving and was dropped: a
delayed message from before the move would stop the only mechanism that finds the new address.

## What remains

A message that the recipient's relay accepted and then lost with its disk is reported by nobody. Only the
device that sent a message sends it again.
