// Package locate looks for newer relay lists of the contacts that mail does not
// reach, on the record relays that their certificates name.
//
// A contact is looked up while a delivery fails at all their addresses, or has been queued for
// 10 seconds. On a running device, an update that a drain may be forwarding counts as failing
// after 2 minutes, and a held one after an outage of 5. All contacts are looked up after
// the profile's restore, after a relay's notice of a damaged message, and before a device that
// could fetch no mail adds a change to a sibling's burst. That repeats for each contact until half
// of their record relays answer. A relay that the user has left without forwarding is asked only
// if no other record relay of the contact answers.
//
// While the device runs, the user's relay then watches the contact's record on all their record
// relays. The device looks again when it is notified: at once if chat waits, and otherwise at
// most every 4 minutes, so that updates share an upload. A move is thus found within about 1 or
// 5 minutes.
//
// A watch ends with the device's connection, and with a change of either user's list. While a
// record relay fails or is not watched, the lookup repeats at doubling intervals from 4 seconds
// to 15 minutes, and daily after 30 days. Each sync repeats it too.
package locate
