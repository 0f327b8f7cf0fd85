// Package holder keeps the uploads of relay changes, and sends each under a lease
// that it takes on the account's record relays.
//
// Start at [Service.Put], which stores an upload, and [Service.Run], which runs the
// rounds. The decisions are in upload.go and lease.go, without I/O. The uploads that
// are due together form a batch, which shares its record requests and its commits.
// The rows in rows.go are on-disk format.
//
// A device uploads its updates to one of its relays, the holder, and to a second, the standby. Any
// further relay that holds an older version of the burst becomes a standby too.
// Twelve minutes after the first change of a burst, a holder takes a lease on two of the
// account's three record relays, sends, and reports whom it has reached. Nothing is amended: a
// further change, a late contact, a contact's new address and a failover are each one more
// upload. Package release defines the records and the tags, and package announce the device's
// side.
//
// # Invariants
//
//  1. A holder discards a recipient only if it is skipped, has this or a newer version,
//     replaces an address that has this version, or is in a newer upload on the same relay that
//     is due as soon.
//  2. While record relays keep their disks, a version has at most one lease, and no lease
//     repeats a delivery that two of them have recorded.
//  3. No holder can sign a record of a later version.
//  4. A holder's waits for a newer version, for a majority and for a takeover run concurrently,
//     from durable start times.
//
// Clocks must run at rates within 1% of each other. A hold runs on the relay's expiry clock, so
// a step of the wall clock does not change it. model_test.go runs the real decisions under
// generated faults.
//
// # Timers
//
// Package timing defines the timers on which the promises depend, and tests the inequalities
// between them.
//
//   - The hold is 12 minutes: a burst of 10 minutes, and its last upload. Releases are aligned
//     by up to a further minute, so that uploads share batches.
//   - The standby waits 1 minute longer, and 7 rounds more without a lease. The holder has
//     normally reported by then.
//   - A round is 30 s. Rounds are aligned to 5 s, so that uploads share record requests and
//     commits.
//   - A lease lasts 2 minutes.
//   - Another holder takes over a claim that is unchanged for 12 minutes. A shorter wait
//     repeats updates after pauses; at 16 minutes they are late.
//   - Without a majority of record relays, the release is forced after 6 minutes.
//   - A holder defers to a newer version for 15 minutes, plus 40 s for each of up to three
//     further ones. With the hold, that is under 30 minutes. If the newest version never
//     arrives, the next newest sends first.
//   - A holder waits 10 rounds for another holder's unconfirmed batch, since that holder
//     reconnects within 2 minutes.
//   - A refused recipient is retried after up to 25 minutes on the first day, and then every 6
//     hours. A deferred one stays at 25 minutes unless its mailbox is missing. The holder
//     queries each such address every 10 minutes, once for all uploads, and returns to 25 minutes
//     when a Vostok relay would take the mail again.
//   - An upload lasts 30 days. The newest keeps its delivered tags as long as a record lasts,
//     for devices that return late.
//
// # A round
//
// A recipient is ready if the upload is due, the recipient is neither skipped nor known to have
// this or a newer version, no attempt for it is open, and its relay is up and has room for it.
//
//  1. Read the release record, and the progress records of this and every newer version.
//  2. Defer to a newer version of the same burst, or to one that is already due. A later burst
//     that is still held delays nothing. An outage of the recipients' relay counts for at most
//     90 seconds of that wait. Also wait if a ready recipient is unconfirmed, or has deferred
//     this upload while the newer version's holder keeps retrying.
//  3. Write a claim, conditionally, on each record relay where no other upload has an unexpired
//     one. If two accept, queue the ready recipients. No batch starts after the lease has
//     ended. Of two claims without a majority, the one with the lower nonce withdraws, as does
//     a holder that reaches no majority. A forced release claims on the record relay that
//     answers, and waits until another's claim there is 6 minutes old.
//  4. Write a report when the attempt has ended. While a batch has no known outcome, keep the
//     claim until others may take over, or until its relay has been down for 3.5 minutes. Then
//     report its recipients as unconfirmed.
//
// The first holder normally skips the reads: its conditional writes assume that the progress
// record is absent or its own. A restored relay claims under new nonces.
//
// # Backlog
//
// The stream to each relay has room for the held updates that it sends in 30 s (package queue), so
// what a holder claims leaves within the lease. An upload takes that room before its claim, unless
// an older one is waiting for it. Otherwise it waits for that relay in the order of due times, and
// is sent to the others. A waiting upload costs nothing until the stream pulls it. It then takes one
// more lease, and at most one query, however long it has waited.
//
// Once at most half of a group's recipients are left, and their relays have been down for 3.5 minutes or
// keep declining them, they are rewritten into a smaller blob.
//
// # Queries before sending
//
// A holder that may not be the first to send queries the delivery IDs before step 3 queues
// them, and drops those that a mailbox has. That applies to a standby, a takeover, a forced
// release, a release without a lease that is over a minute late, a retry after a failure, and a
// release to a relay that was down for 5 minutes and may be the standby. It also applies to one that
// is 5 minutes late and has lacked a majority or seen another holder's claim. An unconfirmed
// recipient is queried too, and is not sent while the query finds its relay down. The uploads
// of a round share their queries. A relay that does not answer is left out of up to 10 leases,
// a round apart.
//
// # Receipts and bounces
//
// An upload's status has receipts: per domain, the position of the latest reply that confirmed
// one of this holder's own deliveries. A device queries the deliveries that the holder has only
// read from a progress record, which the status calls adopted.
//
// A stock relay may bounce an update after accepting it. The Message-ID starts with a digest of
// the payload, by which the holder's relay finds the owner. It stores the bounce in their
// mailbox, under the Message-ID update-VERSION@localhost.
package holder
