package check

import (
	"maps"
	"slices"

	"example.org/vostok/internal/sim/history"
)

// checkChunks requires that each recorded upload has the mover's original contacts in
// the least number of groups. Later contacts and addresses may have groups of their own.
func (c *Checker) checkChunks(mover *user) {
	isSplit := false
	for _, recipients := range mover.uploads {
		isSplit = isSplit || slices.ContainsFunc(recipients, func(listed listedRecipient) bool { return listed.chunk > 0 })
	}
	if c.summary.Promises.Budget.Checked += int64(len(mover.uploads)); !isSplit {
		return
	}
	contactCount, isOriginal := c.countContacts(mover), map[uint64]bool{}
	for _, contact := range c.plan.ListContacts(mover.index) {
		eligibility, since := c.plan.GetEligibility(mover.index, contact)
		for _, initial := range c.plan.GetInitialAddresses(contact) {
			isOriginal[history.Digest(initial)] = eligibility == Eligible && since <= 0
		}
	}
	for _, recipients := range mover.uploads {
		chunks := map[uint32]bool{}
		for _, listed := range recipients {
			if isOriginal[listed.address] {
				chunks[listed.chunk] = true
			}
		}
		if len(chunks) > countChunks(contactCount) {
			c.reportViolation(&c.summary.Promises.Budget, "an upload of %v has %d messages for %d contacts", mover, len(chunks), contactCount)
		}
	}
}

// firstCopy is the first update of one version that a contact got.
type firstCopy struct {
	recipient *user
	*update
}

// addFirstCopy counts the first of copies, which have one version, towards the mover's set.
// An update to a late contact, or to one who has moved, is no part of it.
func (c *Checker) addFirstCopy(mover, recipient *user, copies []update) {
	if eligibility, since := c.plan.GetEligibility(mover.index, recipient.index); eligibility != Eligible || since > 0 || len(recipient.lists) > 1 {
		return
	}
	first := &copies[0]
	for index := range copies {
		if copies[index].fetched < first.fetched {
			first = &copies[index]
		}
	}
	if slices.ContainsFunc(mover.contactEvents, func(event history.Event) bool {
		return event.Peer == recipient.index && event.At <= first.getLatestArrival()
	}) {
		return // The contact may have been deleted at the change, and added again since.
	}
	setEntry(&mover.firstCopies, first.version, append(mover.firstCopies[first.version], firstCopy{recipient, first}))
}

// checkReceivedChunks requires that each version reached the mover's N contacts in at most
// ceil(N/200) messages, over all devices and uploads. checkReceivedUpdates limits the versions
// to one per burst. A limit that allows a repeat also allows a failover to a further upload.
func (c *Checker) checkReceivedChunks(mover *user) {
	for _, version := range slices.Sorted(maps.Keys(mover.firstCopies)) {
		copies := mover.firstCopies[version]
		messageCount := countMessages(copies)
		if c.summary.Promises.Budget.Checked++; messageCount == 1 || messageCount <= countChunks(c.countContacts(mover)) {
			continue
		}
		unexplained := slices.DeleteFunc(copies, func(first firstCopy) bool {
			s := c.newSurplus(mover, first.recipient, []update{*first.update})
			s.firstArrival.start = s.period.start
			return s.findRepeatCause() != ""
		})
		if contactCount := c.countContacts(mover); countMessages(unexplained) > countChunks(contactCount) {
			c.reportViolation(&c.summary.Promises.Budget, "version %d of %v arrived in %d messages for %d contacts", version, mover, messageCount, contactCount)
		} else {
			c.summary.Counters[CounterSplitSets]++
		}
	}
}

// countMessages returns the least number of messages that copies can come from.
// Copies with different session keys share none.
func countMessages(copies []firstCopy) (count int) {
	recipientCounts := map[uint64]int{}
	for _, first := range copies {
		recipientCounts[first.sessionKey]++
	}
	for _, recipientCount := range recipientCounts {
		count += countChunks(recipientCount)
	}
	return count
}

func countChunks(contactCount int) int { return (contactCount + chunkSize - 1) / chunkSize }

// countContacts returns how many users may get the updates of mover.
func (c *Checker) countContacts(mover *user) (count int) {
	for _, contact := range c.plan.ListContacts(mover.index) {
		if eligibility, _ := c.plan.GetEligibility(mover.index, contact); eligibility != Ineligible {
			count++
		}
	}
	return count
}
