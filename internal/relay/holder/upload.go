package holder

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"
	"unsafe"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// These bound the text that destinations can make the relay store for one upload.
const (
	maxReasonBytes = 200
	maxReasons     = 2048
)

// omittedReason replaces the text of each failure after the first maxReasons.
const omittedReason = "not accepted"

// identifier names one upload on this relay.
type identifier struct {
	owner   address.Address
	version uint32
}

// upload is the durable state of one version, apart from the payloads, addresses
// and key packets, which stay in the blobs of its groups. Its methods do no I/O.
//
// A recipient leaves an upload only when it is skipped, has this or a newer
// version, or its contact has this version at a former address.
type upload struct {
	rowID
	// nonce is random, and identifies the upload's claims.
	nonce uint64
	// uploadedAt is when holdEnd was set. Times are on the expiry clock, unless an earlier
	// release has stored them and isOnWallClock is set.
	uploadedAt, holdEnd      time.Time
	isOnWallClock, isStandby bool
	expiresAt                time.Time
	// lacksIDs means that an earlier release has uploaded or stored recipients, which have no IDs.
	lacksIDs bool

	// isAdvisory means that recordRelays are the AdvisoryRelays of the request.
	isAdvisory                  bool
	recordRelays                []string
	releaseKey                  record.Key
	progressSeed, encryptionKey [32]byte
	// sealedRelease is the greatest known release record of the version, and skip its content.
	sealedRelease record.Record
	skip          release.TagSet
	// publishedSequence is the greatest release record that two record relays have confirmed.
	publishedSequence uint64
	// hasNewer means that this relay has had an upload of a newer version.
	hasNewer bool

	groups []group
	// arrays has the memory of the groups that were decoded with the upload.
	arrays         groupArrays
	recipientCount int
	delivered      release.TagSet
	// adopted has the delivered tags that no attempt of this upload accounts for.
	adopted   release.TagSet
	redirects []api.Redirect
	// exceptions has the last failure of each held recipient that has one, by delivery tag.
	exceptions map[release.Tag]api.UndeliveredRecipient
	// attempts has the tickets, for the positions at which the domains have confirmed it.
	attempts []queue.Ticket

	// needsReport is set by a claim or an own delivery, until two record relays have a report.
	needsReport bool
	// sentAt and leaseEnd describe the last time that the upload was appended to the queue.
	sentAt, leaseEnd time.Time
	waits            waitTimes
	// progressAt is when a recipient was last added, delivered or discarded.
	progressAt                             time.Time
	leaseCount, forcedCount, takeoverCount int
}

// group has the recipients of one stored api.Group that are still held.
type group struct {
	// blob has recipientCount recipients as a queue.StoredUpdate, and then their index.
	blob                                     store.BlobID
	recipientCount, indexOffset, indexLength int
	destinations                             []destination
	// isLegacy means that blob has the layout of legacyRowVersion instead.
	isLegacy bool
}

// destination is the held recipients of one group in one domain. They are sent together.
type destination struct {
	domain string
	// ticket is set while the outcome of an attempt is open.
	ticket queue.Ticket
	// retryAt is set after an attempt that left exceptions, or a query without an answer.
	retryAt    time.Time
	recipients []recipient
}

type recipient struct {
	tag     release.Tag
	counter uint32
	// index is the position in the group's blob.
	index uint32
	// addressHash finds the recipient of an exception without reading the blob. A
	// collision within one destination causes a repeat and no loss.
	addressHash uint32
}

func (r recipient) getDeliveryTag() release.Tag { return r.tag.WithCounter(r.counter) }

func hashAddress(mailbox address.Address) uint32 {
	return crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(string(mailbox)), len(mailbox))) // A conversion would allocate.
}

// newGroup indexes stored, whose recipients are sorted by domain.
func newGroup(blob store.BlobID, stored api.Group, arrays *groupArrays) group {
	recipients, starts := arrays.allocateRecipients(len(stored.Recipients)), make([]int, 0, 512)
	for index, previous := 0, ""; index < len(stored.Recipients); index++ {
		entry := &stored.Recipients[index]
		recipients = append(recipients, recipient{entry.Tag, entry.Counter, uint32(index), hashAddress(entry.Address)})
		if domain := entry.Address.Domain(); index == 0 || domain != previous {
			starts, previous = append(starts, index), domain
		}
	}
	indexed := group{blob: blob, recipientCount: len(recipients), destinations: arrays.allocateDestinations(len(starts))}
	starts = append(starts, len(recipients))
	for index, start := range starts[:len(starts)-1] {
		end := starts[index+1]
		indexed.destinations = append(indexed.destinations, destination{domain: stored.Recipients[start].Address.Domain(), recipients: recipients[start:end:end]})
	}
	return indexed
}

// iterateDomains yields the domain of each destination.
func (u *upload) iterateDomains(yield func(string) bool) {
	for target := range u.iterateDestinations {
		if !yield(target.domain) {
			return
		}
	}
}

// iterateDestinations yields the destinations of all groups.
func (u *upload) iterateDestinations(yield func(*destination) bool) {
	for groupIndex := range u.groups {
		for index := range u.groups[groupIndex].destinations {
			if !yield(&u.groups[groupIndex].destinations[index]) {
				return
			}
		}
	}
}

func (u *upload) hasRecipients() bool {
	return slices.ContainsFunc(u.groups, func(entry group) bool { return len(entry.destinations) > 0 })
}

// listHeldTags returns the delivery tags of the held recipients. A skipped one is not among them,
// although it stays in the upload until its attempt has an outcome.
func (u *upload) listHeldTags() release.TagSet {
	count := 0
	for target := range u.iterateDestinations {
		count += len(target.recipients)
	}
	tags := slices.Grow([]release.Tag(nil), count)
	for target := range u.iterateDestinations {
		for _, held := range target.recipients {
			if !u.skip.Contains(held.tag) {
				tags = append(tags, held.getDeliveryTag())
			}
		}
	}
	return release.NewTagSet(tags)
}

// listUnconfirmedTags returns the delivery tags of the recipients with an open attempt.
func (u *upload) listUnconfirmedTags() release.TagSet {
	var tags []release.Tag
	for target := range u.iterateDestinations {
		for index := 0; index < len(target.recipients) && !target.ticket.IsZero(); index++ {
			tags = append(tags, target.recipients[index].getDeliveryTag())
		}
	}
	return release.NewTagSet(tags)
}

func (u *upload) usesRecords() bool { return len(u.recordRelays) > 0 }

func (u *upload) isLeased() bool { return u.usesRecords() && !u.isAdvisory }

// getQuorum returns how many record relays must accept the release record or a report.
func (u *upload) getQuorum() int {
	if u.isAdvisory {
		return 1
	}
	return majority
}

func (u *upload) getDueTime() time.Time {
	due := u.holdEnd
	if u.isStandby {
		due = due.Add(timing.StandbyDelay)
	}
	if due.Sub(u.uploadedAt) >= timing.StandbyDelay {
		return roundUp(due, timing.RoundAlignment)
	}
	return due
}

// convertHold moves a hold from the wall clock to the expiry clock, which is ahead by offset, and reports
// whether it did. The other times of an earlier release only start waits, which restart if they lie ahead.
func (u *upload) convertHold(offset time.Duration) bool {
	if !u.isOnWallClock {
		return false
	}
	for _, instant := range []*time.Time{&u.uploadedAt, &u.holdEnd, &u.progressAt, &u.sentAt, &u.leaseEnd} {
		if !instant.IsZero() {
			*instant = instant.Add(offset)
		}
	}
	u.isOnWallClock = false
	return true
}

// deleteRecipients reports whether it deleted any.
func (u *upload) deleteRecipients(isDone func(recipient) bool) (hasDeleted bool) {
	for target := range u.iterateDestinations {
		count := len(target.recipients)
		target.recipients = slices.DeleteFunc(target.recipients, isDone)
		hasDeleted = hasDeleted || len(target.recipients) < count
	}
	for index := range u.groups {
		u.groups[index].destinations = slices.DeleteFunc(u.groups[index].destinations, func(target destination) bool { return len(target.recipients) == 0 })
	}
	if hasDeleted && len(u.exceptions) > 0 {
		held := u.listHeldTags()
		maps.DeleteFunc(u.exceptions, func(tag release.Tag, _ api.UndeliveredRecipient) bool { return !held.Contains(tag) })
	}
	return hasDeleted
}

// evidence is what a round has learned from records and from this relay's newer uploads.
type evidence struct {
	// delivered is from progress records of the upload's version, or with isOwn from the queue.
	delivered release.TagSet
	isOwn     bool
	// newerDelivered and newerSkip are from newer versions.
	newerDelivered, newerSkip release.TagSet
	// sealedRelease, unless zero, is a release record of the upload's version with the content skip.
	sealedRelease record.Record
	skip          release.TagSet
}

// applyEvidence discards the recipients that need this version no longer, and
// reports whether the upload changed.
func (u *upload) applyEvidence(known evidence, now time.Time) (hasChanged bool) {
	if known.sealedRelease.Sequence > u.sealedRelease.Sequence {
		u.sealedRelease, u.skip, hasChanged = known.sealedRelease, known.skip, true
	}
	if !u.delivered.Includes(known.delivered) {
		if !known.isOwn {
			u.adopted = u.adopted.Union(known.delivered.Subtract(u.delivered))
		}
		u.delivered, u.progressAt, hasChanged = u.delivered.Union(known.delivered), now, true
		u.deleteRedundantSuccessors()
	}
	if !hasChanged && len(known.newerDelivered) == 0 && len(known.newerSkip) == 0 {
		return false
	}
	hasDeleted := u.deleteRecipients(func(held recipient) bool {
		// Each version has its own counters, which start at 0.
		return known.newerSkip.Contains(held.tag) || u.delivered.Contains(held.getDeliveryTag()) || known.newerDelivered.Contains(held.tag)
	})
	if hasDeleted = u.deleteSkipped() || hasDeleted; hasDeleted {
		u.progressAt = now
	}
	return hasDeleted || hasChanged
}

func (u *upload) holdsSkipped() bool {
	if len(u.skip) == 0 {
		return false
	}
	for target := range u.iterateDestinations {
		for index := range target.recipients {
			if u.skip.Contains(target.recipients[index].tag) {
				return true
			}
		}
	}
	return false
}

// deleteSkipped keeps those with an open attempt, so that a delivery is known if the skip is lifted.
func (u *upload) deleteSkipped() (hasDeleted bool) {
	if !u.holdsSkipped() {
		return false
	}
	unconfirmed := u.listUnconfirmedTags()
	return u.deleteRecipients(func(held recipient) bool {
		return u.skip.Contains(held.tag) && !unconfirmed.Contains(held.getDeliveryTag())
	})
}

// listOpenTickets returns the tickets whose outcome is open for a held recipient.
func (u *upload) listOpenTickets() (tickets []queue.Ticket) {
	for target := range u.iterateDestinations {
		if !target.ticket.IsZero() && !slices.Contains(tickets, target.ticket) {
			tickets = append(tickets, target.ticket)
		}
	}
	return tickets
}

// applyProgress records the outcomes of ticket, and reports whether there were any.
// progress is nil if the queue no longer knows the ticket.
func (u *upload) applyProgress(ticket queue.Ticket, progress *queue.Progress, limits timers, now time.Time) (hasChanged bool) {
	var delivered []release.Tag
	var exceptions map[exceptionKey]api.UndeliveredRecipient
	var retryAt time.Time
	for target := range u.iterateDestinations {
		if target.ticket != ticket || progress != nil && progress.IsPending(target.domain) {
			continue
		}
		target.ticket, hasChanged = queue.Ticket{}, true
		if progress == nil || slices.Contains(progress.Skipped, target.domain) {
			continue
		}
		if exceptions == nil {
			exceptions = indexExceptions(progress.Exceptions)
			retryAt = now.Add(limits.computeRetryDelay(now.Sub(u.getIdleStart()), len(exceptions)*len(u.groups)))
		}
		deliveredCount := len(delivered)
		for _, held := range target.recipients {
			failure, hasFailed := exceptions[exceptionKey{target.domain, held.addressHash}]
			if !hasFailed {
				if delivered == nil {
					delivered = make([]release.Tag, 0, min(u.recipientCount, maxGroupRecipients))
				}
				delivered = append(delivered, held.getDeliveryTag())
				continue
			} else if failure.Reason == queue.ReasonLeaseEnded || failure.Reason == queue.ReasonNotTried { // No destination has answered that.
				continue
			}
			if u.exceptions == nil {
				u.exceptions = map[release.Tag]api.UndeliveredRecipient{}
			}
			if known := u.exceptions[held.getDeliveryTag()]; len(u.exceptions) >= maxReasons && (known.Reason == "" || known.Reason == omittedReason) {
				failure.Reason = omittedReason
			}
			target.retryAt, u.exceptions[held.getDeliveryTag()] = retryAt, failure
		}
		if len(delivered)-deliveredCount == len(target.recipients) && len(u.exceptions) == 0 {
			target.recipients = nil // This spares applyEvidence a search for each.
		}
	}
	if len(delivered) > 0 {
		u.needsReport = u.usesRecords()
		u.applyEvidence(evidence{delivered: release.NewTagSet(delivered), isOwn: true}, now)
	}
	if hasChanged {
		u.deleteSkipped()
	}
	return hasChanged
}

// getIdleStart returns since when the upload has been due without progress.
func (u *upload) getIdleStart() time.Time {
	if due := u.getDueTime(); due.After(u.progressAt) {
		return due
	}
	return u.progressAt
}

type exceptionKey struct {
	domain      string
	addressHash uint32
}

func indexExceptions(results map[address.Address]envelope.Result) map[exceptionKey]api.UndeliveredRecipient {
	indexed := make(map[exceptionKey]api.UndeliveredRecipient, len(results))
	for mailbox, result := range results {
		reason := strings.ToValidUTF8(result.Reason[:min(len(result.Reason), maxReasonBytes)], "")
		indexed[exceptionKey{mailbox.Domain(), hashAddress(mailbox)}] = api.UndeliveredRecipient{
			Address: mailbox, Refused: result.Status == envelope.Refused, Reason: reason,
		}
	}
	return indexed
}

// isOpenFunc reports whether a domain is up, and has room for the upload.
type isOpenFunc func(domain string) bool

// postponeDomains keeps the recipients in domains from being ready before retryAt. They are then queried first.
func (u *upload) postponeDomains(domains []string, retryAt time.Time) {
	for target := range u.iterateDestinations {
		if target.ticket.IsZero() && slices.Contains(domains, target.domain) {
			target.retryAt = retryAt
		}
	}
}

// isReady reports whether a claim would let the holder send to the destination now.
// A retry time that is too far ahead shows that the clock was set back.
func (d *destination) isReady(isOpen isOpenFunc, now time.Time) bool {
	return d.ticket.IsZero() && (!now.Before(d.retryAt) || d.retryAt.Sub(now) > maxRetryDelay) && isOpen(d.domain)
}

func (u *upload) hasReady(isOpen isOpenFunc, now time.Time) bool {
	for target := range u.iterateDestinations {
		if target.isReady(isOpen, now) {
			return true
		}
	}
	return false
}

// claimExtension is how long after its lease a holder keeps its claim for an attempt whose
// outcome is unknown. Others take over by then.
const claimExtension = timing.TakeoverTimeout - timing.LeaseDuration

// isSending reports whether a batch of the upload may start, or its reply may still arrive. An attempt at
// a domain in a long outage does not count: its claim would block the other holders' recipients everywhere.
func (u *upload) isSending(hasLongOutage func(domain string) bool, now time.Time) bool {
	for target := range u.iterateDestinations {
		if !target.ticket.IsZero() && !hasLongOutage(target.domain) {
			return now.Before(u.leaseEnd.Add(claimExtension))
		}
	}
	return false
}
