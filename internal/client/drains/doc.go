// Package drains asserts the state of each address that the account has removed: draining, and then retired.
//
// On its relay, an address has one state, with the version of the relay list that the state
// follows from. The greater version wins, and a request with a login may also repeat the stored
// version.
//
//   - Active is asserted with DELETE /drain, for a current address that a device may have
//     drained: once per version, and whenever SELECT answers XREMOVED.
//   - Draining is asserted with PUT /drain, after each change and at each login to the old
//     mailbox. A repeat that changes nothing takes no commit. If the request fails, the device
//     mails it to the old address as a drain order, which its current relay retries for 30
//     days. The old relay applies the order as it stores that mail. No order is mailed, and an
//     earlier one stops counting, if the relay has refused the request or has no order key for
//     the password. The change then stays saved.
//   - Retired is asserted with a posted order after the drain, if the relay's lineage has lost
//     the position of the drain. The device asks its current relays for that lineage weekly,
//     except about a relay from which the list is hidden.
//
// A relay retires an address by itself when the drain ends. Only "active" with a greater
// version reopens it, and not on a minimal relay.
//
// Each removed address forwards straight to the current list: forward_to is that list, or empty
// if the change was unforwarded. strip_ids is set if a change has hidden the list since the
// address was added, and forwards then carry no delivery IDs. Before a device redirects a
// drain, it writes the locator record, so that contacts can find the list that their mail goes
// to.
//
// A device fetches the address until the drain ends, until the relay has not answered for 30
// days, or until the user forgets the address. It then reads the mailbox once more, and repeats
// that until it succeeds.
//
// # Later owners of the domain
//
// The account state pins the identity key of each own relay, from the sign-up or the first info
// that has one. Before each connection that would carry the password of a removed address, the
// device has the relay sign a challenge with that key. If the key differs, the proof for a
// posted order does instead. The same holds for a current address that a device with siblings
// has not reached for 30 days, if no record relay answers. A relay without a pin gives no proof
// during the drain. A device that has seen another key before the removal of the address, as
// after a reinstallation of the relay, expects that key instead.
//
// After the drain, a device sends that domain no targets and no later version. If the relay
// never answered, the device withholds its password and posts an order of version 0, which
// changes nothing, until it gets an answer. A valid proof then shows that this is the same
// relay, and not a later owner of its domain, and the drain starts.
//
// A device that has been away for 8 days, and returns over 31 days after the date of the removal
// and over a day after any end that the relay has named, requires the same proof. It then asks
// with GET /drain, because a change may be published long after its date, and only the relay
// knows whether the drain has run. Unless the address is retired, the drain resumes. A relay that
// has lost a confirmed drain by then gets no later list than it had, and the device only fetches
// the address. Devices share the confirmations in the account state. If that has neither one nor
// a mailed order, the change is saved until the relay answers, or has failed for 30 days.
//
// After a relay's refusal of the proof, the device sends nothing more. A server without the API
// may be a maintenance page, so it counts as a relay that does not answer. Each login for the
// last fetch also follows a proof, if the address was flagged and has a generated password.
//
// A stock relay can give no proof, so a device fetches it for the rest of its 30 days without any
// request. To avoid a login at a relay that a sibling has left, a device with siblings that has
// not asked for the account record in 30 days first reads it directly from the record relays.
package drains
