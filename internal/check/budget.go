package check

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The causes of an exempt second set or repeat. Each is a limit in docs/guarantees.md#budget.
const (
	// A holder lost its uploads or its record of deliveries.
	causeHolderLostData = "holder_lost_data"
	// A record relay lost claims and reports.
	causeRecordRelayLostData = "record_relay_lost_data"
	// A holder could not report, or could not deliver the newer version, for over forcedReleaseTimeout.
	causeLongOutage = "holder_outage_over_6m"
	// A holder reached fewer than two record relays for that long, and may have forced its release.
	causeRecordRelaysDown = "record_relays_outage_over_6m"
	// Second sets only: the clock of a holder stepped, which can end a hold early.
	causeClockStep = "holder_clock_stepped"
	// Second sets only: a device could hand its change to no relay for toleratedOutage.
	causePublishedLate = "change_published_late"
	// Repeats only: a relay of the contact lost the first copy, or the record of its fetch.
	causeContactRelayLostData = "contact_relay_lost_data"
	// Repeats only: a relay that the contact has left was down for deathThreshold with the first copy, and then forwarded it.
	causeFormerRelayReturned = "former_relay_returned_after_10m"
)

// checkReceivedUpdates judges the updates that recipient got from one mover.
func (c *Checker) checkReceivedUpdates(recipient *user, updates []update) {
	index := updates[0].mover
	mover := c.findUser(index)
	if eligibility, _ := c.plan.GetEligibility(index, recipient.index); eligibility == Ineligible {
		c.reportViolation(&c.summary.Promises.Privacy, "%v got an update from %v but is not an eligible contact", recipient, mover)
		return
	}
	c.checkBlocks(mover, recipient, updates)
	versionCount, decryptedCount := 0, 0
	for start, end := 0, 0; start < len(updates); start = end {
		for end < len(updates) && updates[end].version == updates[start].version {
			end++
		}
		versionCount++
		if slices.ContainsFunc(updates[start:end], func(current update) bool { return current.flags&history.Decrypted != 0 }) {
			decryptedCount++
		}
		if !c.isUserLost(index) && !recipient.isTampered {
			c.checkRepeats(mover, recipient, updates[start:end])
			c.addFirstCopy(mover, recipient, updates[start:end])
		}
	}
	burstCount := max(mover.burstCount, 1)
	c.summary.ContactDeliveries += int64(min(versionCount, burstCount))
	c.summary.Counters[CounterDecryptedDeliveries] += int64(min(decryptedCount, burstCount))
	if c.isUserLost(index) {
		return
	}
	c.summary.Promises.Budget.Checked++
	if versionCount <= mover.burstCount || countSets(mover, recipient, updates) <= mover.burstCount {
		return
	}
	c.attributeRepeat(mover, recipient, updates)
	if exemption := c.findSecondSetCause(mover, recipient, updates); exemption != "" {
		c.summary.SecondSets[exemption]++
	} else {
		c.reportViolation(&c.summary.Promises.Budget, "%v got %d versions from %v, who made %d bursts of changes", recipient, versionCount, mover, mover.burstCount)
	}
}

// countSets counts the lists of updates. A replaced record relay raises the version, so an update to a contact's new address
// can have another one than that to their former address. Each version counts within the addresses that recipient added together.
func countSets(mover, recipient *user, updates []update) (count int) {
	type location struct {
		list *ownList
		// additionIndex is that of the recipient's first list with the mailbox.
		additionIndex int
	}
	versions, maxCounts := map[location][]uint32{}, map[*ownList]int{}
	for _, current := range updates {
		additionIndex := slices.IndexFunc(recipient.lists, func(list *ownList) bool { return slices.Contains(list.mailboxes, current.mailbox) })
		key := location{mover.findList(current.version), additionIndex}
		versions[key] = removeDuplicates(append(versions[key], current.version))
		maxCounts[key.list] = max(maxCounts[key.list], len(versions[key]))
	}
	for _, maxCount := range maxCounts {
		count += maxCount
	}
	return count
}

// checkRepeats judges the copies of one version, which are sorted by mailbox and payload.
func (c *Checker) checkRepeats(mover, recipient *user, copies []update) {
	c.summary.Promises.NoRepeats.Checked++
	var payloads []uint64
	copyCount, lastArrival, isRepeated := 1, -forever, false
	for _, current := range copies {
		lastArrival = max(lastArrival, current.getLatestArrival())
	}
	for index := 1; index < len(copies); index++ {
		previous, current := copies[index-1], copies[index]
		if payloads = append(payloads, previous.payload, current.payload); current.mailbox != previous.mailbox {
			copyCount = 1
			continue
		}
		if copyCount++; copyCount <= recipient.countMergedAddresses(current.mailbox, lastArrival) {
			c.summary.Counters[CounterMergedCopies]++
			continue
		}
		c.summary.Counters[CounterRepeatedCopies]++
		isRepeated = true
		if exemption := c.newSurplus(mover, recipient, copies).findRepeatCause(); exemption != "" {
			c.summary.Exemptions["repeat_"+exemption]++
			continue
		}
		c.reportViolation(&c.summary.Promises.NoRepeats, "one mailbox of %v has version %d of %v twice, fetched at %v and %v (same payload: %t)",
			recipient, current.version, mover, moment(previous.fetched), moment(current.fetched), current.payload == previous.payload)
	}
	secondPayloadCount := max(len(removeDuplicates(payloads))-1, 0)
	if c.summary.Counters[CounterSecondPayloads] += int64(secondPayloadCount); isRepeated || secondPayloadCount > 0 {
		c.attributeRepeat(mover, recipient, copies)
	}
}

// countMergedAddresses returns how many addresses of one list can deliver to mailbox by the given time:
// itself, and those that were removed while or before it was current. Each gets a slice.
func (u *user) countMergedAddresses(mailbox uint64, at time.Duration) (maxCount int) {
	lists := u.listPossibleLists()
	for index, list := range lists {
		count := 0
		for _, source := range list.mailboxes {
			isRemoved := slices.ContainsFunc(lists[index+1:], func(later *ownList) bool {
				// A sibling can read a list from the account record, and start its drains, before its ChangeSaved event.
				// The history has no time for the publication of a list that no request precedes.
				return !slices.Contains(later.mailboxes, source) && (later.requestedAt <= at || !later.isRequested)
			})
			if source == mailbox || isRemoved && slices.ContainsFunc(lists[index+1:], func(later *ownList) bool {
				return slices.Contains(later.mailboxes, mailbox) && !slices.Contains(later.mailboxes, source)
			}) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// surplus describes more copies or versions than a contact is owed.
type surplus struct {
	*Checker
	mover, recipient *user
	holders          []relay
	// firstList is the list of the update with the lowest version.
	firstList *ownList
	// period lasts from the save of the first update to the arrival of the last, and the
	// first copy arrived in firstArrival.
	period, firstArrival interval
}

func (c *Checker) newSurplus(mover, recipient *user, updates []update) surplus {
	s := surplus{Checker: c, mover: mover, recipient: recipient, firstArrival: interval{forever, forever}}
	s.firstList = mover.findList(updates[0].version)
	s.period.start = max(s.firstList.earliest, 0)
	for _, current := range updates {
		latest := current.getLatestArrival()
		s.firstArrival = interval{min(s.firstArrival.start, cmp.Or(current.arrival, s.period.start)), min(s.firstArrival.end, latest)}
		s.period.end = max(s.period.end, latest)
	}
	if len(recipient.lists) > 1 && (c.faults.hasAnyLoss(recipient.relays, interval{s.period.start, forever}) || recipient.hasRetiredMailbox(interval{0, c.end})) {
		s.firstArrival.start = s.period.start // Only its forwarded copy may have been read.
	}
	s.holders = slices.DeleteFunc(slices.Clone(c.listHolders(mover, s.period)), func(holder relay) bool {
		return c.faults.get(holder).outages.cover(interval{s.period.start, forever})
	})
	return s
}

// getOutageThreshold returns the longest outage that exempts nothing. On a fast clock,
// real-time timeouts lengthen each outage.
func (s surplus) getOutageThreshold() time.Duration {
	return max(forcedReleaseTimeout-s.options.TimeoutSkew, toleratedOutage)
}

// hasLongOutage ignores the outages that ended well before the first arrival, which
// cannot have hidden it from a holder.
func (s surplus) hasLongOutage(outages intervals) bool {
	return slices.ContainsFunc(outages.merge(), func(outage interval) bool {
		return outage.end-outage.start > s.getOutageThreshold() && outage.start <= s.period.end && max(s.period.start, s.firstArrival.start-toleratedOutage) < outage.end
	})
}

// hasRollback reports whether one of targets came back without some of its data.
func (s surplus) hasRollback(targets []relay) bool {
	return slices.ContainsFunc(targets, func(target relay) bool {
		return slices.ContainsFunc(s.faults.get(target).losses, func(loss dataLoss) bool {
			return !loss.isPermanent && s.period.start < loss.end && loss.end <= s.period.end
		})
	})
}

// findLeaseCause returns the limit that lets two holders send to one contact, or "".
func (s surplus) findLeaseCause() string {
	switch {
	case s.hasRollback(s.holders) || s.hasLostRelay(s.holders):
		return causeHolderLostData
	case s.hasRollback(s.mover.recordRelays) || s.hasLostRelay(s.mover.recordRelays):
		return causeRecordRelayLostData
	}
	for _, holder := range s.holders {
		if faults := s.faults.get(holder); s.hasLongOutage(slices.Concat(faults.outages, faults.outboundOutages)) {
			return causeLongOutage
		}
		for _, list := range s.mover.lists[slices.Index(s.mover.lists, s.firstList):] {
			if list.earliest <= s.period.end && s.hasLongOutage(s.listRecordOutages(s.mover, list, holder)) {
				return causeRecordRelaysDown
			}
		}
	}
	return ""
}

// findRepeatCause returns the limit under which one mailbox may have copies, or "".
func (s surplus) findRepeatCause() string {
	if s.hasRollback(s.recipient.relays) || s.hasLostRelay(s.recipient.relays) {
		return causeContactRelayLostData
	}
	if s.hasFormerRelayReturned() {
		return causeFormerRelayReturned
	}
	return s.findLeaseCause()
}

// hasFormerRelayReturned reports whether the relay of a removed address was unreachable for deathThreshold, and returned between the copies.
func (s surplus) hasFormerRelayReturned() bool {
	for index, list := range s.recipient.lists {
		for position, target := range list.relays {
			isLeft := slices.ContainsFunc(s.recipient.lists[index+1:], func(later *ownList) bool {
				return later.earliest <= s.period.end && !slices.Contains(later.mailboxes, list.mailboxes[position])
			})
			if isLeft && slices.ContainsFunc(s.holders, func(holder relay) bool {
				return slices.ContainsFunc(s.faults.listLinkOutages(holder, target).merge(), func(outage interval) bool {
					return s.firstArrival.start-arrivalPrecision <= outage.end && outage.end <= s.period.end && outage.end-outage.start >= deathThreshold
				})
			}) {
				return true
			}
		}
	}
	return false
}

// wasStoredInLongOutage reports whether the relay of older's mailbox stored it over forcedReleaseTimeout into its own outage.
// That relay was cut off from only some holders. One that has left DNS, for example, keeps its open links.
func (s surplus) wasStoredInLongOutage(older update) bool {
	return slices.ContainsFunc(s.recipient.lists, func(list *ownList) bool {
		index := slices.Index(list.mailboxes, older.mailbox)
		return index >= 0 && slices.ContainsFunc(s.faults.get(list.relays[index]).outages, func(outage interval) bool {
			return outage.start+forcedReleaseTimeout < older.arrival && older.arrival+arrivalPrecision < outage.end
		})
	})
}

// findSecondSetCause returns the limit under which one burst may cost two of updates, or "".
func (c *Checker) findSecondSetCause(mover, recipient *user, updates []update) string {
	s := c.newSurplus(mover, recipient, updates)
	if cause := s.findLeaseCause(); cause != "" {
		return cause
	}
	// olderHolds lasts until the last arrival of a version that the newest one supersedes.
	olderHolds := interval{s.period.start, s.period.start}
	for _, current := range updates {
		if current.version < updates[len(updates)-1].version {
			olderHolds.end = max(olderHolds.end, current.getLatestArrival())
			if s.wasStoredInLongOutage(current) {
				return causeLongOutage
			}
		}
	}
	for _, holder := range s.holders {
		faults := c.faults.get(holder)
		if slices.ContainsFunc(recipient.relays, func(target relay) bool { return s.hasLongOutage(faults.partitions[target]) }) {
			return causeLongOutage
		}
		if slices.ContainsFunc(faults.clockSteps, intervals{olderHolds}.contain) {
			return causeClockStep
		}
	}
	isPublishedLate := func(list *ownList) bool {
		handover := interval{list.earliest, list.earliest + toleratedOutage}
		isInBurst := s.period.start-c.options.BurstWindow <= list.earliest && list.earliest <= s.period.end
		return list.call.end > handover.end && isInBurst && !c.isConnectedThroughout(list.origin, list.relays, handover)
	}
	for _, list := range mover.lists[1:] {
		// A sibling that saw an interrupted change within toleratedOutage could have published it too.
		requested := cmp.Or(list.interrupted, list)
		if isPublishedLate(requested) && (list.at > requested.earliest+toleratedOutage || isPublishedLate(list)) {
			return causePublishedLate
		}
	}
	// A replaced record relay raises the version, so a repeat of the list can have another one.
	lists := map[*ownList]bool{}
	for _, current := range updates {
		lists[mover.findList(current.version)] = true
	}
	if len(lists) <= mover.burstCount {
		return s.findRepeatCause()
	}
	return ""
}

// listHolders returns the relays that can have had an upload of mover in period: those of
// the lists that were saved since a hold before it. After any fault of one of these or of
// the record relays, a device may have used a draining relay instead.
func (c *Checker) listHolders(mover *user, period interval) (holders []relay) {
	period.start -= c.options.Hold
	for _, list := range mover.lists[1:] {
		if period.start <= list.at && list.earliest <= period.end {
			holders = append(holders, list.relays...)
		}
	}
	isCutOff := func(own *device) bool {
		return slices.ContainsFunc(holders, func(holder relay) bool { return own.outages[holder].overlap(period) })
	}
	if c.faults.isDisturbed(slices.Concat(holders, mover.recordRelays), period) || slices.ContainsFunc(mover.devices, isCutOff) {
		return mover.relays
	}
	return holders
}

func (c *Checker) isConnectedThroughout(source *device, targets []relay, period interval) bool {
	return source.online.cover(period) && !source.outages[0].overlap(period) && slices.ContainsFunc(targets, func(target relay) bool {
		return !source.outages[target].overlap(period) && !c.faults.get(target).outages.overlap(period)
	})
}
