// Package chat composes, stores and applies chat messages and groups.
//
// # Order
//
// A chat is ordered by the time of writing. A message from Vostok follows every Vostok message
// that its sender had seen, and all devices agree on their order, whatever the clocks say. Any
// message follows the last one that its sender had seen, and is no later than its arrival at
// the recipient's relay. Messages that a Delta Chat user wrote within an hour keep their order.
//
// # Sending
//
// Sending, setting a timer and changing a message first fetch the waiting mail,
// so that they use the newest addresses, members and blocks. A queued group message also goes to a
// member whose earlier addition the device reads before the submission. Any device of the user
// sends a lost message again, unless it was deleted or its recipient was blocked since; package
// ledger has the rules. A message to a recipient who is blocked afterwards stays unconfirmed,
// and may still arrive. An edit or a reaction that the user has replaced is not sent any more.
// An edit goes only to the recipients of its message. Edits, deletions and reactions apply in any
// order of arrival.
//
// # Disappearing messages
//
// A message expires one timer period after the device stored it. Only its Message-ID remains,
// so that a late copy is dropped. An expiry before the submission causes a warning. The user's
// other devices do not send the message either once it has expired, by the relay's clock, on
// the device that wrote it. A restored profile counts from the arrival for mail that another
// device had already fetched. An edit or a reaction lasts as long as the message that it
// changes.
//
// If the device's clock is set forward after it has been online with a timer, the next sync or
// send notices that, provided that the clocks of all its relays agree. It postpones the
// expiries by the step: once per message, and to at most one timer period from then. On Linux,
// the timer of an unsent message also follows the system's uptime, so no step of the clock
// before the next boot shortens it. An unsent message whose expiry the uptime cannot confirm is not
// sent, and stays as a failed one for one more period. Once a fast clock is corrected, no expiry is
// more than one period away.
//
// # Keys in groups
//
// A message waits for a member whose key has not arrived. It carries all members' keys in a
// group of up to 8, after an addition, after a member has reported a missing key, every 2 days,
// and when it is resent. Otherwise it carries the keys whose relay list has changed.
//
// After a user has retired their locator, Vostok members give a new member that user's earlier
// certificate, if they have it. The user's device sends the current one when it reads the
// addition, provided that the adding member gets the user's updates and that the user has
// neither blocked nor deleted any member. Otherwise the user's next message to the group
// carries it.
//
// Delta Chat never sends a message again, so its users cannot wait for that. A member who
// brings the user together with a Delta Chat user therefore passes the current certificate on,
// in that one message. They do so only if they have added the user themselves since the move,
// if another member has passed it on, or if the user blocked no member when last writing to the
// group.
//
// # Invitations
//
// The steps of Delta Chat's SecureJoin handshake are vc-request-pubkey and vc-pubkey, both
// encrypted to the password "securejoin/FINGERPRINT/TOKEN"; then vc-request-with-auth; then
// vc-contact-confirm or vg-member-added. A restored profile that replaces the original answers
// the backup's links once the account record has shown that they were not withdrawn. A
// withdrawal fails unless the relays have stored it.
//
// # Header fields
//
// These are inside the encrypted and signed part of a chat message. Package group has those of
// groups.
//
//   - References, Vostok-Date-Milliseconds: the last message that the sender had seen, and the
//     fraction of Date.
//   - Vostok-Stamp: the position in the chat's order, below 2^53. It is the Unix time in
//     milliseconds, taken from the sender's Vostok relays if the device is ahead of them, plus
//     the most that a received stamp of the chat was ahead. It is at least the chat's greatest
//     stamp plus 1.
//   - Ephemeral-Timer: the chat's timer in seconds; absent for none.
//     "Chat-Content: ephemeral-timer-changed" marks a change.
//   - Vostok-Timer-Changed-At: the date of the timer in Unix milliseconds, later than the
//     previous change and no earlier than the messages that References leads to. The newer
//     timer wins; in a tie, the shorter. A message that neither marks nor dates a change can
//     only set a first timer, shorten it if the message in References is unknown, or change it
//     in a one-to-one chat if a block has discarded a later change.
//   - Vostok-Expires-At: for the sender's other devices, the Unix time from which they do not
//     send the message. It is by the relay's clock, which for a stock relay is the Date of its
//     web server.
//   - Chat-Edit, Chat-Delete: the Message-ID to edit, with the new text after "✏️"; the
//     Message-IDs to delete.
//   - "Content-Disposition: reaction": the text is a reaction to In-Reply-To (RFC 9078).
//   - Secure-Join, Secure-Join-Auth, Secure-Join-Fingerprint, Secure-Join-Group: the step of an
//     invitation, the link's token, the joiner's fingerprint, and the group.
//   - Vostok-Allows-Gossip: 1 if the sender has retired their locator and blocks no member that
//     the message lists.
//   - Vostok-Lacks-Keys: 1 if the sender lacks a member's key.
//   - Vostok-Delivery-Ids: 1. It tells the sender's other devices that they can query the
//     deliveries.
//   - Vostok-Recipient: the recipient's fingerprint, in a one-to-one message.
//   - Vostok-Recipient-Mask: for the sender's other devices, one bit per other member in the
//     order of fingerprints, and then one for the member whom the message removes. A set bit
//     marks a recipient. If the sender has no usable key for a recipient, a second mask of the
//     same size marks those. The field is encrypted with AES-GCM under a secret of the account.
//     A one-to-one message has it only if it goes to those devices alone.
//   - Vostok-Omitted: for the sender's other devices, encrypted like the mask. It is a JSON
//     array of the addresses that the relay has deferred or refused, and without which the mail
//     was submitted.
//   - Vostok-Contact-Sync: marks mail between the user's devices, and is valid only under the
//     account's own signature. With 1, the attachment is a JSON array of contacts (package
//     contacts). The values digest-1, inventory-1, history-1 and history-fragment-1 belong to
//     package siblings.
package chat
