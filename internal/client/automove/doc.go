// Package automove decides when a device replaces an address by itself, and with which relay.
//
// Start at [Decide], which does no I/O. Its inputs about relays come only from their HTTPS APIs, and it
// selects only relays that an operator of the user has named, because a relay sees whom its users write to.
//
// docs/moving.md lists the causes and periods. A device reads notices and partners from the
// relay's API daily and after each notice mail; a mail alone only warns. Accounts are spread
// evenly over each period, except for its first 5 minutes. An address from an automatic move
// stays for at least a day. A device that reaches no partner, or whose partners reach its
// relay, changes nothing. If the relay no longer answers, its last notice counts, unless a
// partner has had a later answer without one. Removing the address by hand cancels the move.
//
// # Targets
//
// A device tries these relays in order until one accepts, and leaves out those on which the
// user has an address:
//
//  1. The suggestions, at random in proportion to the free accounts that each had when the
//     notice was given. Those without a figure, such as stock relays, come last.
//  2. The relay's partners.
//  3. The partners of the user's other relays.
//
// Once the relay is gone, and its closing date or the 3 days have passed, the partners come
// first. If all refuse, a running device tries again after at most 30 minutes. If no target is
// left but the user has an address on a suggested relay, the closing address is only removed.
//
// # One change for all devices
//
// The time, the order of the targets, the new login and the change's ID, which starts with
// "auto-", follow from the account's secret, the address and the notice. The devices start 20
// seconds apart, in the order of their IDs. Each first merges the account record, asks the
// relay again, and stops if the address is already replaced. It also reads the record relays
// directly, so that a relay which a sibling has left cannot withhold that move. On a stock
// target, which keeps no record, it looks for a sibling's change in the new mailbox.
//
// If the account has several devices, a device first offers its change as a candidate, which is a
// record of its own. It offers it to the record relays, the own relays from before the move,
// and the new relay, in that order. Each keeps the first candidate for a day, and the device
// continues with the candidate that it finds. All devices thus adopt the same change if any of
// those relays answers all of them. Without a working record relay, a device that cannot reach
// its relay also looks for the record on the partners and suggestions, which thereby see its IP
// address. A device that moves writes the record there once.
//
// # Formats
//
// In the shutdown object of GET /info, announced_at is the time of the last change of the date
// or the suggestions, and weights has the free accounts of each suggestion. Repeating the same
// notice renews only the weights.
//
// In the account state, auto_move has revision and is_off. The greater revision wins; in a tie,
// off.
package automove
