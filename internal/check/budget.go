package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The keys of Summary.SecondSets: the cases in which reach wins over the budget.
const (
	// CauseOutboxCutOff: a request to the outbox relay failed during a fault,
	// and faults or an offline device kept the cancellation from it until the release.
	CauseOutboxCutOff = "outbox_relay_cut_off"
	// CauseOutboxLostData: the outbox relay lost its disk or was removed.
	CauseOutboxLostData = "outbox_relay_lost_data"
	// CauseMissedRelease: a fault kept a saved change from every relay until the release.
	CauseMissedRelease = "change_missed_release"
	// CauseNoSharedRelay: two devices opened announcements, and faults or an
	// offline device kept them from learning of each other until the release.
	CauseNoSharedRelay = "devices_shared_no_relay"
)

// recoveryTime is how long a device must be online and untouched by faults
// before the checker expects it to have reached a relay.
const recoveryTime = 3 * time.Minute

// maxFaultEventDelay is how much later than the restart of a device the end of
// the fault that caused it may be recorded.
const maxFaultEventDelay = 10 * time.Second

// explainSecondSets finds the announcements of a local mover that another one
// had to replace.
func (c *Checker) explainSecondSets(owner *user) {
	sets := slices.DeleteFunc(slices.Collect(maps.Values(owner.mover.announcements)), func(set *announcement) bool {
		return !set.isSent() || set.isRedirection
	})
	slices.SortFunc(sets, func(a, b *announcement) int { return cmp.Compare(a.offered, b.offered) })
	for index := 1; index < len(sets) && len(c.faults) > 0; index++ {
		if cause := c.findSecondSetCause(owner, sets[index-1], sets[index]); cause != "" {
			owner.mover.secondSetCauses = append(owner.mover.secondSetCauses, cause)
		}
	}
	// An old disk brings back an announcement as it was before its cancellation,
	// its last amendment or its release, and no device need learn of that.
	for _, set := range owner.mover.announcements {
		if !set.isRedirection && slices.ContainsFunc(c.losses, func(loss fault) bool {
			return loss.Mailbox == set.relay && loss.Flags&history.Permanent == 0 &&
				(set.offered < set.edited && loss.getInterval().overlaps(interval{set.edited, set.edited}) || set.isReleaseUndone(loss.getInterval()))
		}) {
			owner.mover.secondSetCauses = append(owner.mover.secondSetCauses, CauseOutboxLostData)
		}
	}
}

func (c *Checker) findSecondSetCause(owner *user, first, second *announcement) string {
	release := cmp.Or(first.releaseDue, first.offered+c.options.Hold)
	devices := []uint32{first.device, second.device}
	for _, save := range owner.mover.saves {
		if owner.mover.isMissingFrom(save, first, second) && save.At <= release {
			devices = append(devices, save.Device)
		}
	}
	faults := slices.DeleteFunc(slices.Clone(c.faults), func(candidate fault) bool {
		return candidate.Flags&history.Outage == 0 || candidate.Mailbox != first.relay && candidate.Mailbox != second.relay &&
			!slices.ContainsFunc(devices, func(device uint32) bool { return c.touchesDevice(candidate, owner.index, device) })
	})
	if slices.ContainsFunc(faults, func(loss fault) bool {
		return loss.Flags&history.LosesData != 0 && loss.Mailbox == first.relay && loss.getInterval().overlaps(interval{first.offered, second.offered})
	}) {
		return CauseOutboxLostData
	}
	isDuringFault := func(at time.Duration) bool {
		return slices.ContainsFunc(faults, func(candidate fault) bool {
			return candidate.Mailbox != second.relay && candidate.getInterval().overlaps(interval{at - recoveryTime, at})
		})
	}
	replacer := owner.findDevice(second.device)
	if slices.ContainsFunc(first.failures, func(failed history.Event) bool {
		return failed.At <= second.offered && isDuringFault(failed.At) && !first.isConfirmedAfter(failed, second)
	}) && !canReachRelay(replacer, faults, interval{second.offered, release}) {
		return CauseOutboxCutOff
	}
	for _, save := range slices.Concat(owner.mover.saves, owner.mover.listUnconfirmedRequests()) {
		pending := interval{save.At, release}
		// A sibling's crash does not keep this device from amending.
		ownFaults := slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
			return candidate.Flags&history.OnClient != 0 && !c.touchesDevice(candidate, owner.index, save.Device)
		})
		if owner.mover.isMissingFrom(save, first, second) && save.At <= release && release <= second.offered &&
			hasFaultDuring(ownFaults, pending) && !canReachRelay(owner.findDevice(save.Device), ownFaults, pending) {
			return CauseMissedRelease
		}
	}
	if rivalry := (interval{first.offered, release}); first.device != second.device && hasFaultDuring(faults, rivalry) &&
		!canReachRelay(replacer, faults, interval{second.offered, release}) && second.offered <= release {
		return CauseNoSharedRelay
	}
	if c.wasUnknownToSibling(owner, first, second, release) {
		return CauseNoSharedRelay
	}
	return ""
}

// wasUnknownToSibling reports whether a device saved a change that first lacks,
// and until the release neither knew of first nor could meet its uploader in the
// account record.
func (c *Checker) wasUnknownToSibling(owner *user, first, second *announcement, release time.Duration) bool {
	m := owner.mover
	// The uploader writes the announcement to the record between its save and the upload.
	uploader := recordWriter{device: first.device, since: -forever}
	for _, save := range m.saves {
		if save.Device == first.device && save.At <= first.offered {
			uploader.since = max(uploader.since, m.makeWriter(save).since)
		}
	}
	return slices.ContainsFunc(m.saves, func(save history.Event) bool {
		hasAskedRelay := slices.ContainsFunc(first.answers, func(answer history.Event) bool {
			return answer.Device == save.Device && answer.At < release-reactionTime
		})
		return save.At <= release && m.isMissingFrom(save, first, second) && !hasAskedRelay &&
			c.wereSeparated(owner, uploader, m.makeWriter(save), release)
	})
}

func hasFaultDuring(faults []fault, period interval) bool {
	return slices.ContainsFunc(faults, func(candidate fault) bool { return candidate.getInterval().overlaps(period) })
}

// canReachRelay reports whether a device had recoveryTime within period in
// which it was online and none of the faults was in force.
func canReachRelay(current *device, faults []fault, period interval) bool {
	if current == nil {
		return false
	}
	faults = slices.Concat(faults, current.downtimes)
	starts := []time.Duration{period.start}
	for _, candidate := range faults {
		starts = append(starts, candidate.At+1)
	}
	for _, online := range current.online {
		starts = append(starts, online.start)
	}
	return slices.ContainsFunc(starts, func(start time.Duration) bool {
		quiet := interval{start, start + recoveryTime}
		return period.start <= quiet.start && quiet.end <= period.end &&
			current.isOnlineThroughout(quiet.start, quiet.end) && !hasFaultDuring(faults, quiet)
	})
}

// resolveDowntimes finds when the devices of owner waited for their restart. A
// fault ends when the process starts, which is before it runs any device, and the
// next fault can kill the process meanwhile.
func (c *Checker) resolveDowntimes(owner *user) {
	for _, current := range owner.devices {
		for _, candidate := range c.faults {
			if candidate.Flags&history.Restarts == 0 || !c.touchesDevice(candidate, owner.index, current.index) {
				continue
			}
			earliest := max(candidate.Reference, candidate.At-maxFaultEventDelay)
			index := slices.IndexFunc(current.restarts, func(at time.Duration) bool { return at >= earliest })
			// A device that came online after the fault has run, so a later fault caused its restart.
			if index >= 0 && current.restarts[index] > candidate.At && current.isOnlineThroughout(candidate.At, current.restarts[index]) {
				current.downtimes = append(current.downtimes, fault{Reference: candidate.At, At: current.restarts[index]})
			}
		}
	}
}

// isMissingFrom reports whether first, which second replaced, lacks save. A
// concurrent change can have the lower version. It is missing if first carries
// the list of a device that did not know it, and the first upload of second only
// merges the two.
func (m *mover) isMissingFrom(save history.Event, first, second *announcement) bool {
	if save.Version > first.version {
		return true
	}
	uploadedVersion := second.version
	for _, report := range second.heldReports {
		uploadedVersion = min(uploadedVersion, report.Version)
	}
	return uploadedVersion > first.version && slices.ContainsFunc(m.saves, func(carried history.Event) bool {
		return carried.Version == first.version && carried.Device != save.Device && carried.List != save.List &&
			m.isBuiltWithout(carried, save) && m.findRequest(save).Version < carried.Version
	}) && !slices.ContainsFunc(m.saves, func(later history.Event) bool {
		return first.version < later.Version && later.Version <= uploadedVersion && m.findRequest(later).Version < later.Version
	})
}

// isBuiltWithout reports whether the list of carried stems from one that precedes
// save, through saves alone. A merge in between would have raised a base version
// above that of the previous save.
func (m *mover) isBuiltWithout(carried, save history.Event) bool {
	base := m.findRequest(carried).Version
	return base < save.Version || base < carried.Version && slices.ContainsFunc(m.saves, func(previous history.Event) bool {
		return previous.Version == base && previous.Device != save.Device && previous.List != save.List &&
			m.findRequest(previous).Version < base && m.isBuiltWithout(previous, save)
	})
}

// countSecondSets records that a mover sent setCount sets, and reports whether
// their bursts and the explained second sets allow that many.
func (c *Checker) countSecondSets(sender *mover, setCount int) (isAllowed bool) {
	extraCount := setCount - sender.burstCount
	for ; sender.countedSecondSets < min(extraCount, len(sender.secondSetCauses)); sender.countedSecondSets++ {
		c.summary.SecondSets[sender.secondSetCauses[sender.countedSecondSets]]++
	}
	return extraCount <= len(sender.secondSetCauses)
}

// checkUploadBudget counts the chunks that the devices of a local mover
// uploaded and did not cancel.
func (c *Checker) checkUploadBudget(owner *user) {
	chunkCount, setCount := 0, 0
	for _, uploaded := range owner.mover.announcements {
		if uploaded.isRedirection {
			c.summary.Counters[CounterRedirections]++
		} else if uploaded.isSent() && uploaded.chunkCount > 0 {
			chunkCount += int(uploaded.chunkCount)
			setCount++
		}
	}
	eligibleCount := len(c.plan.ListEligible(owner.index))
	c.countSecondSets(owner.mover, setCount)
	limit := (owner.mover.burstCount + owner.mover.countedSecondSets) * ((eligibleCount + contactsPerChunk - 1) / contactsPerChunk)
	c.summary.Counters[CounterChunks] += int64(chunkCount)
	c.summary.Promises.Budget.Checked += int64(owner.mover.burstCount)
	if chunkCount > limit {
		c.summary.Promises.Budget.addViolation("mover %d sent %d chunks in %d sets; %d bursts to %d contacts allow %d",
			owner.index, chunkCount, setCount, owner.mover.burstCount, eligibleCount, limit)
	}
}

// checkReceivedBudget counts the deliveries to one contact. It catches a second
// set even if no device saw its upload succeed.
func (c *Checker) checkReceivedBudget(recipient *user, sender *mover, updates []update) {
	setCount, listCount, decryptedCount := 0, 0, 0
	isDecrypted := false
	for index, current := range updates {
		if index == 0 || current.list != updates[index-1].list {
			listCount++
		}
		if index == 0 || current.payload != updates[index-1].payload {
			setCount++
			isDecrypted = false
		} else if current.mailbox == updates[index-1].mailbox {
			c.summary.Counters[CounterRepeatedCopies]++
		}
		if !isDecrypted && current.flags&history.Decrypted != 0 {
			isDecrypted = true
			decryptedCount++
		}
	}
	c.summary.ContactDeliveries += int64(min(setCount, sender.burstCount))
	c.summary.Counters[CounterDecryptedDeliveries] += int64(min(decryptedCount, sender.burstCount))
	if setCount > sender.burstCount && len(c.plan.ListChangeTimes(recipient.index)) > 0 {
		// Each redirection to a contact who moved can repeat a list in a new payload.
		// Those of a mover on another host are unknown.
		if c.plan.IsLocal(updates[0].mover) {
			listCount = max(listCount, setCount-sender.countRedirections(c.losses))
		}
		setCount = listCount
	}
	switch index := updates[0].mover; {
	case c.countSecondSets(sender, setCount):
	case !c.plan.IsLocal(index) && len(c.outages) > 0:
		c.summary.Counters[CounterSecondUpdatesBetweenHosts]++
	default:
		c.summary.Promises.Budget.addViolation("contact %d got %d different updates from mover %d for %d bursts",
			recipient.index, setCount, index, sender.burstCount)
	}
}
