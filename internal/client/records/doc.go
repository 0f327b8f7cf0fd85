// Package records keeps the account state and the locator, in the profile and in
// signed records on relays.
//
// # Record relays
//
// They are the first three of the relay's suggestions in the order of a keyed hash, of
// different operators where possible. The user's own relays fill the remaining positions. One
// is replaced when it refuses a write, has failed for a week, or is the user's own while
// another is suggested. That happens between bursts, raises the version, and is not announced.
// A change that hides the list from one replaces it at once.
//
// # Account record
//
// It is the account state, compressed with DEFLATE, under the keys with the purposes
// "account record signing" and "account record encryption". The record relays and the relays of
// all current and draining addresses keep a copy.
//
// A device merges with a copy by compare-and-swap, so the later of two devices sees all that
// the earlier wrote. It does so around every change and at each sync; a running device with
// siblings also keeps a long poll. A device with only stock relays mails the state to itself,
// with the header field vostok-account-sync.
//
// A change first only reads the account record, and then writes it and the release record in one exchange. If two record
// relays confirm that, the copy for a new relay travels with the upload, because only a device
// that has the change reads it.
//
// # Fallback record
//
// An account with several devices that was created without another relay as its record relay
// also keeps the state on its contacts' relays. The keys have the purposes
// "fallback record signing " + host and "fallback record encryption " + host. Each device
// merges with it once per announced version, after its uploads and only through its own relays.
// The hosts are the first eight domains of the unblocked contacts' current and former
// addresses, in the order of their tags under the secret "fallback host order", without the
// account's first relay and hidden ones.
//
// # Writing the locator record
//
// Unless the account has several devices, a relay that kept its account record before a change takes the
// locator record together with the account record (if_previous_written), so that no contact
// learns an address that the user's devices cannot. In all other cases it is written without a
// condition once the change is saved, because any copy of the account record may show that a
// sibling has retired the locator. Up to six former record relays since the last change that
// hides the list get it too, including those that were replaced for failing, because older
// certificates name them. A retired locator keeps its last certificate.
package records
