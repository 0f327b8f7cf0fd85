// Package siblings makes the devices of one user agree, also after a relay or a device
// has lost mail.
//
// Each device mails a digest of its messages, contacts and groups to the account daily,
// and after any sign of a loss. A sibling with another digest answers with its
// inventory, and a device that has items beyond an inventory mails them as history.
//
// The mail is signed by and encrypted to the user's own key, and its first attachment is JSON.
// An item is eight bytes that stand for a message, or for one state of a contact or a group.
//
//   - A digest has device, at, and value, which is a hash of all items. It is sent daily, and
//     after a restore, a gap in the UIDs, the death of an own relay, or a sibling's removal of
//     a group member.
//   - An inventory also has is_answer, and its value has all items. It answers a different
//     digest, and once an inventory with unknown items. It also accompanies or answers the
//     first digest after an upgrade.
//   - A history answers an inventory that lacks items. It has device, contacts, groups, timers
//     (of those groups and of deleted contacts), messages, revisions and has_more, and up to
//     197 files follow. After 32 MiB, has_more asks for another comparison.
//   - Fragments replace a history of over 4 MiB or 197 files, and are sent last. Each has
//     device, transfer, index, count and sizes, and its second attachment is 4 MiB of the
//     history's concatenated attachments. After a refusal that size is halved, down to 256 KiB.
//     It is 256 KiB for 30 days after an own mailbox has bounced a mail for its size.
//
// If a relay defers a mail of a history, the next attempt continues with that mail or fragment.
// A device compares a digest or an inventory with the messages that it had when it read that
// mail, whatever their dates.
//
// A digest and an inventory also have revisions, in the form of value: items for each contact's
// certificate and addresses, and for amendments and amended messages. A digest leaves out those
// that a local deletion or an expiry can remove. A history answers them with the contact, or
// under revisions with the message without its files.
//
// A message that is cancelled before its submission goes to the siblings at once, without from,
// and they show it as failed. An inventory's revisions has an item for it.
//
// A history marks the tombstone of a local deletion as a placeholder. The receiver lists those
// in the placeholders of its digests, and a sibling that has such a message sends it.
//
// A message in a history has its open deliveries, and the sibling's stored_at. A device that
// lacks the message, and has deleted its contact after both that time and the message's date,
// adds it to the deletion.
package siblings
