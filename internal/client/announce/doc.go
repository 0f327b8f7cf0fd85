// Package announce decides what a device does to tell the contacts about its relay
// list, and to keep its records.
//
// Start at [Evidence]. [Evidence.Assess] compares the address book with what holders
// and records have shown, and [Evidence.PlanUploads] returns the requests that are
// missing. Both are level-triggered, so any device can finish the work of another
// and no crash loses a step. The package does no I/O; the caller supplies time and
// results.
//
// # Invariants
//
//  1. A device uploads whatever is neither confirmed nor held. It repeats a confirmed update
//     only if the contact's current relay says that it lacks it, after a bounce, or after a
//     reopening (package release).
//  2. A change is in the account record, if any copy of that is reachable, before it is saved.
//     The device stores it as a proposal before that write, and completes it after a crash.
//  3. A relay that is hidden from a change gets no payload, no request through the new relay,
//     and no position among the record relays.
//
// Package holder has the relay's invariants. model_test.go of package move runs the real
// decisions under generated faults.
//
// # States of a contact
//
// Whenever the account state or a contact changes, a device puts each contact into one of these
// states:
//
//   - Tracked: a current or former address is delivered. Package ledger then decides whether
//     the contact is reached, failing, or pending again.
//   - Held: a holder has a current address that is not failing, or an open attempt at a former
//     one whose relay is not dead.
//   - Pending: neither. The current addresses are uploaded, and all former ones are skipped.
//   - Left out: the contact is not eligible. Or no upload has had them, they have not written
//     to a removed address, and they turn up after the device has seen the uploads expire, which
//     is at least 30 days after the first upload.
//
// # Rules
//
//   - A move to a named relay first requests its /info, and waits there while it is overloaded.
//     Only then does it fetch from the old relay. Each relay gets one connection: all later
//     requests to the new one take turns on the first, a mailed drain order included.
//   - The holders are the first two usable relays among the current ones, newest first, and
//     those of the burst; otherwise a draining one. A usable relay answers, reaches two record
//     relays, and is not overdue. If a holder reaches no record relay, its replacement is a
//     standby too. With a lease, so is every further relay that holds a version of the burst and
//     answers, which then discards the older one.
//   - A device reads records through a further relay only if being cut off could change the holders. Between
//     its checks, a running device lists no uploads once all are delivered, and asks only about the domains
//     of the deliveries in doubt.
//   - If an update to a former address is absent at the current one, the device asks the former
//     relay for its forward ID (package drain), and repeats nothing while that forward is delayed.
//     It does not ask if the contact has ever hidden their list, or the user hides from that relay.
//   - Recipients that only a sibling knows are uploaded again, with their key packets and the
//     new payload. A new version also skips the addresses that an earlier one of its burst has
//     replaced. A device that could fetch no mail looks its contacts up instead.
//   - Before a device adds a contact to a sibling's upload, it checks whether the tag of an unknown
//     address there is that contact's. Such an address counts as a former one, but is replaced only
//     if it fails, because it may be the newer. From 30 s before the end of the hold until 2 minutes
//     after it, it adds no contact who has moved to an upload with unknown addresses.
//   - Missing evidence starts no second set: a device whose holder is silent queries the
//     delivery IDs before it uploads elsewhere. An hour after the release, the account record
//     gets the delivered and the undelivered tags, and later those of the contacts who have
//     fetched the update.
//   - Without three record relays there is no lease, unless two remain of three. Every version
//     of a burst then goes to its first holder. If that is impossible, the first holder gets an
//     upload that only skips its recipients, marked by the tag 0. If that holder is a removed
//     relay, a current one is the standby for the addresses that queries can check. Holders use
//     the record relays that exist (advisory_relays) but need no answer, and a competing claim
//     delays them by at most 6 minutes.
//   - A burst that replaces all record relays also supersedes its earlier uploads with the tag
//     0.
//   - An earlier burst keeps a contact's former address until the version that replaced it has
//     begun to deliver. If that address fails during a further hold, the new address is
//     uploaded under the earlier version with a redirect, unless a query finds that version there. If the
//     holders of the earlier burst fail, and a query finds neither its update nor a later one,
//     the further hold ends at once. A holder of the same version that did not get the new
//     address keeps the former one until a tag that it does not know is delivered, and waits 6
//     minutes for that.
//   - Without a relay that takes uploads, the device sends the updates itself. Without queries,
//     a confirmation counts unless a bounce follows.
//
// # Timers
//
// A device fails over when a holder is 5 minutes overdue. It checks every 3 to 15 minutes while
// a contact is pending, and retries a failure after 5 s to 1 minute. It waits 10 minutes for a
// contact's former relay that is down, because that relay may have stored an update which its
// drain would repeat. A running device distrusts a receipt, and looks up a contact whose update is
// held, only after an outage of 5 minutes, so a restart causes no query and no lookup.
//
// After a day of failures, only the checks retry an upload. A failed write of the locator record
// is retried within 10 minutes, or within a day once its record relay has failed for a week
// and the others have the record.
package announce
