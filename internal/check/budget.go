package check

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/sim/history"
)

// The causes of an exempt second set or repeat. They are the limits in docs/protocol.md.
const (
	// A relay of the mover, of the contact or of the mover's records lost data, or a device of the mover did.
	causeDataLost = "data_lost"
	// A relay of the mover was down or cut off from the contact's for more than toleratedOutage.
	causeLongOutage = "holder_outage_over_3m"
	// A relay of the mover reached fewer than two record relays for that long.
	causeRecordRelaysDown = "record_relays_outage_over_3m"
	// The clock of a relay of the mover stepped, which can end a hold or a claim early.
	causeClockStep = "holder_clock_stepped"
	// A device could hand its change to no relay for that long.
	causePublishedLate = "change_published_late"
	// The contact had several addresses, and their copies were forwarded to one.
	causeMergedByForwarding = "merged_by_forwarding"
)

// checkReceivedUpdates judges the updates that recipient got from one mover.
func (c *Checker) checkReceivedUpdates(recipient *user, updates []update) {
	index := updates[0].mover
	mover := c.findUser(index)
	if eligibility, _ := c.plan.GetEligibility(index, recipient.index); eligibility == Ineligible {
		c.reportViolation(&c.summary.Promises.Privacy, "%v got an update from %v but is not an eligible contact", recipient, mover)
		return
	}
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
		}
	}
	burstCount := max(mover.burstCount, 1)
	c.summary.ContactDeliveries += int64(min(versionCount, burstCount))
	c.summary.Counters[CounterDecryptedDeliveries] += int64(min(decryptedCount, burstCount))
	if c.isUserLost(index) {
		return
	}
	c.summary.Promises.Budget.Checked++
	if versionCount <= mover.burstCount {
		return
	}
	if exemption := c.findRepeatCause(mover, recipient, updates); exemption != "" {
		c.summary.SecondSets[exemption]++
	} else {
		c.reportViolation(&c.summary.Promises.Budget, "%v got %d versions from %v, who made %d bursts of changes", recipient, versionCount, mover, mover.burstCount)
	}
}

// checkRepeats judges the copies of one version, which are sorted by mailbox and payload.
func (c *Checker) checkRepeats(mover, recipient *user, copies []update) {
	c.summary.Promises.NoRepeats.Checked++
	var payloads []uint64
	copyCount := 1
	for index := 1; index < len(copies); index++ {
		previous, current := copies[index-1], copies[index]
		if payloads = append(payloads, previous.payload, current.payload); current.mailbox != previous.mailbox {
			copyCount = 1
			continue
		}
		c.summary.Counters[CounterRepeatedCopies]++
		exemption := c.findRepeatCause(mover, recipient, copies)
		if copyCount++; exemption == "" && len(recipient.lists) > 1 && recipient.hasHadAddresses(copyCount) {
			exemption = causeMergedByForwarding
		}
		if exemption != "" {
			c.summary.Exemptions["repeat_"+exemption]++
			continue
		}
		c.reportViolation(&c.summary.Promises.NoRepeats, "one mailbox of %v has version %d of %v twice, fetched at %v and %v (same payload: %t)",
			recipient, current.version, mover, moment(previous.fetched), moment(current.fetched), current.payload == previous.payload)
	}
	c.summary.Counters[CounterSecondPayloads] += int64(max(len(removeDuplicates(payloads))-1, 0))
}

// hasHadAddresses reports whether one of the user's lists has at least count addresses.
func (u *user) hasHadAddresses(count int) bool {
	return slices.ContainsFunc(u.lists, func(list *ownList) bool { return len(list.mailboxes) >= count })
}

// findRepeatCause returns the limit that the history shows between the save of the
// first of updates and the arrival of the last, or "".
func (c *Checker) findRepeatCause(mover, recipient *user, updates []update) string {
	period := interval{start: max(mover.findList(updates[0].version).at, 0)}
	// Only an outage since shortly before the first arrival can have hidden it from a holder.
	firstArrival := forever
	for _, current := range updates {
		firstArrival = min(firstArrival, cmp.Or(current.arrival, period.start))
		period.end = max(period.end, cmp.Or(current.arrival, current.fetched)+arrivalPrecision)
	}
	holders := c.listHolders(mover, period)
	involved := slices.Concat(holders, recipient.relays, mover.recordRelays)
	if c.faults.hasAnyLoss(involved, period) || c.hasLostRelay(involved) ||
		slices.ContainsFunc(mover.devices, func(current *device) bool {
			return slices.ContainsFunc(current.losses, func(loss dataLoss) bool { return period.start < loss.end && loss.end <= period.end })
		}) {
		return causeDataLost
	}
	isLong := func(outages intervals) bool {
		return slices.ContainsFunc(outages.merge(), func(outage interval) bool {
			return outage.end-outage.start > toleratedOutage && outage.start <= period.end && max(period.start, firstArrival-toleratedOutage) < outage.end &&
				(outage.end != forever || outage.start > period.start)
		})
	}
	for _, holder := range holders {
		if c.faults.get(holder).outages.cover(interval{period.start, forever}) {
			continue
		}
		if isLong(c.faults.jumps) || slices.ContainsFunc(recipient.relays, func(target relay) bool { return isLong(c.faults.listLinkOutages(holder, target)) }) {
			return causeLongOutage
		}
		if slices.ContainsFunc(c.faults.get(holder).clockSteps, intervals{period}.contain) {
			return causeClockStep
		}
		if isLong(c.listRecordOutages(mover, holder)) {
			return causeRecordRelaysDown
		}
	}
	for _, list := range mover.lists[1:] {
		handover := interval{list.at, list.at + toleratedOutage}
		if list.call.end > handover.end && period.start <= list.at && list.at <= period.end && !c.isConnectedThroughout(list.origin, list.relays, handover) {
			return causePublishedLate
		}
	}
	return ""
}

// listHolders returns the relays that can have had an upload of mover in period: those of
// the lists that were saved since a hold before it. After any fault of one of these or of
// the record relays, a device may have used a draining relay instead.
func (c *Checker) listHolders(mover *user, period interval) (holders []relay) {
	period.start -= c.options.Hold
	for _, list := range mover.lists[1:] {
		if period.start <= list.at && list.at <= period.end {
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
