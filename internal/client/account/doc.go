// Package account holds the state that all devices of one user share: the
// changes of the relay list, the linked devices, and how far the newest list is announced.
//
// Start at [State]. [State.Merge] is commutative, associative and idempotent,
// and the relay list and its version are pure functions of the set of changes,
// so devices converge in whatever order they exchange their states. The package
// does no I/O. The output of [State.Marshal] stays readable by later releases.
//
// # Format
//
// The state is a JSON object with format 1. It has up to 1,000 changes; the devices; the
// publication time, summary, closed deliveries and reopenings of the newest version; the latest
// 500 blocks and 500 deletions of contacts; and the Message-IDs of the latest 200 messages that
// were cancelled unsent. It also has the latest 100 additions and removals of group members.
//
// An unforwarded change also lists the addresses that earlier changes have removed, so that
// their drains lose their targets. An address that is added again has the later password.
//
// A change hides the list if it is unforwarded or retires_locator. It also has the inputs of
// the certificate's delivery notation (package cert), so that all devices sign equal bytes:
//
//   - flags sets or clears the flag of addresses, from their relays' answers_queries. The last
//     value counts.
//   - salt is random in a change that hides the list. The certificate has the XOR of all salts.
//   - has_delivery_ids is absent in a change of an earlier release. Its updates count as handed
//     over, as do those that the state marks lacks_ids. They are sent again if the lineage of
//     the contact's relay later shows a loss.
//
// The optional invite_revisions maps a group ID, or the empty string, to a number. The greater
// number wins, and withdraws the invite links that any device made under a smaller one. The key
// "ended GROUP_ID" counts the links that a member's removal has ended; a link from a backup is
// valid only while that count is as in the backup.
//
// The optional drain_starts maps a removed address, a space and the ID of its removal to the last
// version that its relay has confirmed, and the end of the drain. An empty entry stands for a mailed
// order. The greater values win. The optional relay_pins maps the domain of an own relay to the digest
// of its identity key, and the later sign-up wins. Neither field causes a write: both travel with the next one.
//
// A device's location is a digest of its host name and profile directory, and belongs to its
// relink_count. In a removal, it says which copy of a profile is meant. A successor's split has
// the location of the copy that kept the earlier ID. Two different locations merge to
// "ambiguous", which matches none.
//
// # The list and its version
//
// A change's sequence is the number of changes that its device knew. To compute the list, apply
// the changes in the order of (sequence, time, id):
//
//  1. Put the added addresses in front.
//  2. Delete each removed address. If none is left, take back the one whose removal is dated
//     last.
//  3. Keep the first five.
//
// A device refuses a removal that would leave no address whose relay takes mail. If a merge or
// an offline removal has left none, it takes a working one back with a further change, unless a
// device has marked the version is_verified.
//
// The version is the latest change time in Unix seconds, plus the number of changes, minus one.
// It grows strictly with the set of changes. A change's time is the median of the clocks of the
// device, its relays and its record relays. If no relay answers, a device with record relays
// refuses a change that it would date over a day after the current version.
package account
