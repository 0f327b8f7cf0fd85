// Package ledger decides what a device still owes: each chat message and list version to
// each recipient, a drain to each removed address, a lookup for each contact that
// mail does not reach, and its history to its siblings.
//
// Start at [Decide]. The package does no I/O.
//
// A delivery is one chat message or one list version for one contact. A device sends it again
// only when the recipient's current relay says that it lacks it, and stops asking only when
// that relay says that all the recipient's devices have fetched it. Chat and updates follow the
// same rules, on every device of the sender. Between Vostok relays, no rule for a delivery with
// an ID compares the clocks of two hosts. Recipients drop a repeated message by its Message-ID.
//
// The 8-byte ID of a chat delivery is an HMAC, under a secret of the sender's account, of the
// recipient's fingerprint and the Message-ID, encrypted with the salt in the recipient's
// certificate. That of an update derives from its tag (package release).
//
// A send first merges the account record and fetches waiting mail for at most 2 seconds, and a
// change for at most 10. If that brings a contact's new address, a send also queries the
// earlier messages to them, and resends those that are absent.
//
// # Evidence
//
// Acceptance by the sender's own relay is no evidence. Two seconds after a submission, the
// device asks each of its working relays for the ID at every listed address of the recipient;
// package deliveries defines the answers. A draining relay is asked only about what went
// through it. No relay is asked about a former address on a relay that the user has hidden
// from.
//
// The answer "stored" has a position in the relay's commit history, which the device keeps as a
// receipt. A receipt is valid while its address is listed, its domain is up or unlinked, and
// the last known lineage contains its position. A device reads the lineages of the domains with
// open deliveries at each sync and status, and at least every 10 minutes while it runs. That
// takes one request, however many deliveries are open.
//
// A ban or a deletion of a mailbox changes no lineage. For chat to several addresses, the device
// therefore keeps the position at each. Once one of them has lost its copy, the receipt of another
// is checked at the intervals of package locate.
//
// The answer "handed_over" does not count for an address that its list flags as being on a
// Vostok relay, or whose domain has ever been one, unless the server is a Vostok relay that
// answers no queries. A flagged address is then asked again once it does.
//
// # Decisions
//
// The first case that applies decides.
//
//  1. The recipient is blocked or has left the group, or the content is deleted, expired or
//     superseded: close if the receipt is valid, and otherwise cancel. If it was refused or has
//     had a receipt, query once first. A message that fails this way before its first recorded
//     submission is queried once afterwards, and counts as submitted if a relay has it.
//  2. There is a valid receipt, and no recheck is due: do nothing. Rechecks are 14, 28 and then
//     56 days apart, and up to 112 for updates. Delta Chat shows a deleted message again if that
//     is repeated, so chat to a key without a locator or a flagged address has 30 daily ones first.
//  3. It was handed over, and the address is listed and up: look the contact up after 30 days,
//     and close the delivery a day later.
//  4. There is no usable key: do nothing.
//  5. It was written on this device and not submitted yet: submit it to all addresses, or
//     upload it to the holders.
//  6. Otherwise, query.
//
// The answer to the query then decides:
//
//  1. Fetched: close.
//  2. Stored: keep the receipt. At a recheck, also look the contact up once.
//  3. Handed over, and no bounce has followed the submission: keep that.
//  4. Absent after a move that carries no fetched IDs: see "Moves without fetched IDs".
//  5. Absent, a full mailbox or, for chat, a full disk, and no relay that reaches the domain
//     says "wait": resend to that address.
//  6. The domain of a new address has been down for 10 minutes, and no other copy can be left:
//     resend chat, so that the sender's relay queues it.
//  7. Any other answer: look the contact up, and ask again at the intervals of package locate,
//     without end. While all listed domains are down, their lineages are enough. After
//     "retry_after", ask no sooner than it says, and look nobody up.
//
// A resend goes at once, unless a copy at a former address may still be forwarded. Then the
// device looks the contact up, and the delivery must be absent for 10 to 13 minutes. For an
// update, "retry_after" from the former relay restarts that wait (package announce). Further
// resends to one address follow at doubling intervals of up to a day, starting at 5 seconds
// after a loss and at 5 minutes after a refusal, 38 times at most.
//
// A refusal or a bounce shows as failed once it covers every listed address, and a later
// "stored" clears that. Mail that the sender's own relay refuses for its size goes through
// their next relay. It is uploaded again once a relay announces a limit that it fits: the own
// relay is checked daily for 30 days, and the recipient's with each query. If no limit is
// announced, it is tried again after 7 and 28 days.
//
// If the sender's own relay is a stock relay, only its notifications count: a message is handed
// over once 10 minutes have passed without one. It shows as unconfirmed until it closes. After
// a notification of a delay, it shows as waiting for 30 minutes, and the contact is looked up for 30 days.
//
// # Moves without fetched IDs
//
// After a move to a list without a flagged address, the query includes the former address, where
// "fetched" closes. A relay reports a fetch only in the next week. So if it answers "stored" for
// chat from more than a day before the list, the device asks daily for 8 days, and then resends.
//
// A stock relay keeps no IDs. A Vostok user who leaves one uploads IDs that derive from the
// Message-IDs that they have, and the query asks for that ID too. Delta Chat gives no such
// evidence. Its chat is closed if the stock relay still runs, and took it more than a day before
// both the date of the list and the answer, unless it follows the last message with a read receipt.
//
// # Hidden moves
//
// A change that hides the list replaces the salt, and with it the IDs. A resend then has a new
// outer Message-ID and Date, so that the former relay cannot recognize the new address. The
// mover converts the IDs of fetched mail to the new salt, so only unfetched mail is sent again.
//
// Toward a relay that the sender has hidden from, the sender's own salt enters the ID too.
// While the former address drains, rechecks there go through that address with the earlier IDs,
// and can only close a delivery. One that is still open afterwards is repeated once, with its
// new ID.
//
// # Mail of earlier releases
//
// Chat and updates that an earlier release has delivered have no ID, and count as handed over.
// They are sent again, once, if the relay may have lost them: its origin (package store of the
// relay) is later than their submission, its lineage lacks an epoch that the device has seen,
// or it has crashed since its upgrade and they arrived after the start of that run. A crash
// counts because it cannot be told from a rollback to a snapshot of the running relay. This
// covers the chat of the 30 days before the profile's last use, and the last update whatever
// its age. Such mail also goes to a contact who has moved since.
//
// The same holds for chat that passes through a relay of a release without queries. It stays
// open, and shows as unconfirmed, until the device gets the lineage of the recipient's relay.
//
// # Chat of several devices
//
// The first submission of a message also goes to the user's own addresses, even if the relay
// defers it for all recipients. That copy is a delivery too, until a mailbox has it. It proves
// nothing about the recipients, so each device that reads it queries for itself. It names the
// recipients whom the relay has rejected or who have no usable key, so that a device with only
// stock relays submits to those too. A copy without Vostok-Delivery-Ids is from an earlier
// release, and counts as handed over.
//
// Delta Chat drops an edit that overtakes its message. If the user edits a message before a
// recipient's relay has confirmed it, and the recipient's key has no locator, the device
// therefore repeats the edit after the confirmation, with its date and a new Message-ID.
package ledger
