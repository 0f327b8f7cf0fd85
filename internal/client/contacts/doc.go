// Package contacts manages contacts and merges their certificates.
//
// # When a contact is seen
//
// Only contacts seen within 3 years get updates. Of more than 5,000, the most recently active do. That
// is the same time, except that an import counts at the card's REV, and not at all without one.
//
//   - A vCard creates a contact, seen at its import.
//   - A new signed message creates a contact, seen on arrival. That is undone if a stranger
//     deletes all their messages before the user writes to them, imports them or edits them.
//   - The user's message counts when it is written.
//   - A member of one of the user's groups is a contact once their key has arrived, and is seen
//     when either writes there.
//   - An update, other gossip and a replay create no contact and do not count.
//
// If the device's clock is over a day behind, the relay's arrival time or the date of the
// user's own relay list counts instead. The device keeps up to 20,000 certificates of people
// who are not contacts, so an update that arrives before an old vCard still wins over it.
//
// A key without a relay list is reached at the address of its newest message or vCard, by the
// date of the signature or the REV, so a delayed or replayed message changes nothing. A name
// that the user gave wins over any vCard, and a vCard over the name in the contact's newest
// message.
//
// # Who may learn a hidden address
//
// [AddressPolicy] decides that. Once the locator is retired, a contact needs one of these since their
// last deletion:
//
//   - The user's approval: an import, a message, or a move that retires the locator on a device that
//     would have updated the contact.
//   - A message to an address of the locator that was current then. The device notes the locator and the
//     time of the first such message, and compares that with the retirements that it learns of later.
//
// # Blocking and deleting
//
// The relay list of a blocked contact is still followed. With linked devices, a block spares
// the mail that was already waiting, so that all devices show the same: the command first
// fetches that mail, for at most 10 seconds. Another device also keeps what it showed before it
// learned of the block.
//
// A deletion erases the messages that the deleting device had, whatever the clocks say. It also
// erases earlier ones that this device had missed, once a comparison with a sibling reveals
// them. Any other message, such as one that still waits in a mailbox, keeps the contact. A restored
// profile without an older sibling takes the deletions from the account record, and keeps those chats.
//
// # Mail between devices
//
// A synced contact is a JSON object with these fields:
//
//   - certificate (base64), and last_seen (RFC 3339), of which the later wins.
//   - eligibility, with approved_at and active_at, of which the later wins, and first_mail_at, which
//     maps the rotation ID of a locator to the earliest time after the deletion. Without eligibility,
//     as from an earlier release, last_seen approves a contact whom the receiver has not seen.
//   - name and name_revision, blocked and block_revision. The greater revision wins; in a tie,
//     the greater name and the block. A new revision is the time in Unix milliseconds, or the
//     previous one plus 1 if that is greater.
//   - address, if the key has no relay list. The later described_at decides the address, and a
//     name without a revision.
//   - deleted_at, which is no earlier than the user's last message to a group with that
//     contact.
//   - erased, with deleted_at: the erased Message-IDs, as incoming and, by sending address,
//     outgoing. Its last_in_groups is the contact's newest group message. Without erased, as
//     from an earlier release or past 8 MiB, a receiver erases what it stored before
//     deleted_at, except queued messages.
package contacts
