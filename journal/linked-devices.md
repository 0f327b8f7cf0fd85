# Linked devices

## Problem

A relay deletes mail once every linked device has acknowledged it. A new device must therefore be
linked before anyone acknowledges mail that is not in its copy of the profile, in every mailbox, even
if the relay is down at the export or a third device is creating a new mailbox at that moment.

## Holding mail for a device that does not exist yet

| Option | Outcome |
|---|---|
| The new device links itself at import | Rejected: mail between export and import is acknowledged and deleted. |
| The export links the new ID, and fails without a network | Rejected: it misses a mailbox that a sibling creates concurrently. |
| A device links every device that it knows before it acknowledges | Chosen. |

The export commits the new entry and then copies the profile. The exporter is linked wherever its
siblings create a mailbox, and acknowledges nothing there before it has linked the new device. By
induction, mail is held for every device, with no request that has to succeed at a particular time.

## One file, several imports

If the file named the new device's ID, two imports would share one cursor on the relay, and each would
lose what the other had acknowledged, silently. The file therefore holds only a reservation. Each import
draws its own ID and unlinks the reservation; links are always sent before unlinks.

## The link file

It is a page-by-page copy of the SQLite database. A separate export format would need an encoder and a
decoder for every table and its own versions. The copy of a profile with 5,000 contacts and 100,000
messages takes 150 ms (130 to 158, three runs). The price is that the importer opens a foreign database;
it runs SQLite's `quick_check` first, and the file comes from the user's own device.

## Syncing

Contacts are sent as whole states with a revision per field, not as operations, so repeated and
reordered mail is harmless and a lost mail can be replaced by sending the state again. Only changes
that one device alone has seen are sent: imports, lookups, names and blocks. Updates reach every device
by themselves, so a mass move causes no sync mail.

A sent message goes to the user's own addresses in the same submission. A separate sync mail would
upload each attachment twice and need a second path for groups.

## Mailboxes that lose their history

The first version trusted `UIDVALIDITY`. A relay whose disk is rolled back without `relay restore` keeps
that value and assigns old UIDs again, so the device skipped new mail and then acknowledged it. Comparing
`UIDNEXT` with the cursor was the first fix, and was not enough: it notices nothing once the new mail has
passed the cursor. The device now also keeps a digest of the first KiB of the message at the cursor. After
a rollback, a message with that UID must exist, because the relay's copy of the cursor was rolled back
too. `run` acknowledges only while the connection that made this check lasts.

The end of a drain had a similar gap. A device that slept through it learned in one step that the address
was removed and that its drain was over, and could drop the mailbox unread. That loses mail if the relay
it was forwarded to has died since. An ended mailbox now stays until it has been read once more.

## A relay that forgets a link

Fault seed 2942866523 lost seven messages on one device. Its relay went back to a
disk from before the account existed, and the sibling's login created the account
again. The sibling remembered that it had linked both devices there. It repeats
the links when its cursor turns out invalid, but it had fetched nothing yet. So it
acknowledged as the only device, and the relay deleted the mail.

Each acknowledgement now names the siblings, and the relay links them in the same
transaction, before it deletes anything. The client remembers nothing for it.
The relay remembers which devices it unlinked. Without that, my first version let a
sibling with an outdated list link an ended reservation again, which held mail back.
