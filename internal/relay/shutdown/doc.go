// Package shutdown keeps a relay's shutdown notice, and mails each change of it
// to every active account exactly once: in cleartext, and also encrypted to the
// accounts that have subscribed. It repeats the notice before the date. It is also the relay's postmaster, who follows
// the relay lists of subscribers and starts their drains.
//
// # Notices
//
// An account that is created or resumed later gets the notice too. Each address that is not
// draining gets reminders; after an outage, one reminder replaces all that were missed. A new
// date or new suggestions reset who counts as told. 350,000 accounts without a subscription are
// mailed in about 15 s.
//
// # Subscriptions
//
// The relay completes Delta Chat's SecureJoin handshake as postmaster@DOMAIN, before or after
// the user's sign-up. Its key is in the store, so backups and all nodes have it. Before it
// follows a key's relay list, it needs proof that the owner of the key also holds the mailbox:
//
//   - If the app sends through this relay, it has submitted the request, or a key that lists
//     the address, under the account's login.
//   - If it sends through another relay, the postmaster puts a challenge only in the mailbox
//     here, with a secret Message-ID that is bound to the key. The app returns that in the read
//     receipt, or in any reply if receipts are off.
//
// Notices go to a channel, which the confirmation and each notice create on every device. That
// makes each of them send the postmaster its relay lists (subscriber.go, encryptText).
//
// Each further address of the user on this relay needs its own proof. A receipt without the
// user's key counts if it is signed by the key of the address's latest challenge, or by a
// subscriber's. An account with linked Vostok devices is left to those. The postmaster answers
// at most 32 requests of one author a day, and never another postmaster.
//
// # The end of a shutdown
//
// Chat counts as waiting until every linked device has acknowledged it. Without linked devices,
// it waits until an app has flagged it as seen or deleted, or Delta Chat has downloaded it whole
// and then sent a command other than FETCH.
//
// Only the relay's running time counts towards the automatic change to a minimal relay, so that
// a wrong clock cannot end a relay early. The minimal relay has the configuration, the keys,
// the notice, the subscribers, and every account as a retired one. It has the chat and updates that a device
// never fetched, even if they were forwarded. A damaged message becomes a notice, and the
// records of other relays' users are left behind. Queued forwards of chat do not prevent the
// change, since the minimal relay has that chat and sends them, unless they are for a subscriber
// or a user of a move link, whose app no longer fetches there.
//
// A minimal relay refuses the login of a submission. Delta Chat then keeps the message, or sends
// it through another of its relays. It shows the failure under Connectivity, beside the move link.
package shutdown
