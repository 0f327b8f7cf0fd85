package check

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// update is an update in one of a user's mailboxes.
type update struct {
	mover, version      uint32
	list, payload       uint64
	mailbox, sessionKey uint64
	// arrival is 0 if unknown, and fetched is the time of the first read.
	arrival, fetched time.Duration
	uid              uint32
	// flags has Audited if the audit has read it before any device.
	flags history.Flags
}

// getLatestArrival returns a time by which the update was in its mailbox.
func (u update) getLatestArrival() time.Duration {
	return cmp.Or(u.arrival, u.fetched) + arrivalPrecision
}

// addUpdate judges the bytes of an update, and keeps it for the other checks.
func (c *Checker) addUpdate(event history.Event) {
	if event.Flags&history.Injected != 0 {
		c.summary.Counters[CounterInjectedUpdates]++
		return
	}
	recipient := c.getUser(event.User)
	c.summary.Promises.Privacy.Checked++
	if event.Flags&history.RevealsRecipient != 0 {
		c.reportViolation(&c.summary.Promises.Privacy, "the update of %v from %v: %s", recipient, c.getUser(event.Peer), event.Text)
	}
	if event.Flags&history.Unreadable != 0 {
		c.reportViolation(&c.summary.Promises.Reach, "%v cannot read the update with UID %d: %s", recipient, event.UID, event.Text)
		return
	}
	c.summary.Counters[CounterFetchedUpdateBytes] += int64(event.Size)
	c.summary.Maxima[MaximumUpdateBytes] = max(c.summary.Maxima[MaximumUpdateBytes], int64(event.Size))
	c.summary.Maxima[MaximumKeyPackets] = max(c.summary.Maxima[MaximumKeyPackets], int64(event.Count))
	recipient.updates = append(recipient.updates, update{
		mover: event.Peer, version: event.Version, list: event.List, payload: event.Message, sessionKey: event.SessionKey,
		mailbox: event.Mailbox, uid: event.UID, arrival: event.Reference, fetched: event.At, flags: event.Flags,
	})
}

// sortUpdates orders the updates by mover, version and mailbox, and keeps one entry
// for a message that several devices, or the audit, fetched.
func (u *user) sortUpdates() {
	compare := func(a, b update) int {
		return cmp.Or(cmp.Compare(a.mover, b.mover), cmp.Compare(a.version, b.version),
			cmp.Compare(a.mailbox, b.mailbox), cmp.Compare(a.payload, b.payload), cmp.Compare(a.uid, b.uid))
	}
	slices.SortFunc(u.updates, compare)
	distinct := u.updates[:0]
	for _, next := range u.updates {
		if len(distinct) == 0 || compare(distinct[len(distinct)-1], next) != 0 {
			distinct = append(distinct, next)
			continue
		}
		last := &distinct[len(distinct)-1]
		first := *last
		if next.fetched < last.fetched {
			first = next
		}
		last.flags = (last.flags|next.flags)&^history.Audited | first.flags&history.Audited
		last.arrival, last.fetched = max(last.arrival, next.arrival), min(last.fetched, next.fetched)
	}
	u.updates = distinct
}

// findUpdates returns the sorted updates from one mover.
func (u *user) findUpdates(mover uint32) []update {
	start, _ := slices.BinarySearchFunc(u.updates, mover, func(entry update, mover uint32) int { return cmp.Compare(entry.mover, mover) })
	end := start
	for end < len(u.updates) && u.updates[end].mover == mover {
		end++
	}
	return u.updates[start:end]
}

// groupUpdates yields the sorted updates of each mover.
func (u *user) groupUpdates() iter.Seq[[]update] {
	return func(yield func([]update) bool) {
		for start := 0; start < len(u.updates); {
			group := u.findUpdates(u.updates[start].mover)
			if !yield(group) {
				return
			}
			start += len(group)
		}
	}
}

// findArrival returns when the user got a list of at least version: in a mailbox, or
// on every device. isExact is false if it may have been earlier.
func (u *user) findArrival(mover, version uint32) (arrival time.Duration, isExact bool) {
	arrival, isExact = forever, true
	for _, candidate := range u.findUpdates(mover) {
		if candidate.version >= version {
			arrival, isExact = min(arrival, cmp.Or(candidate.arrival, candidate.fetched)), isExact && candidate.arrival != 0
		}
	}
	last := -forever
	for _, current := range u.devices {
		if !current.isLost() {
			applied, _ := current.contacts[mover].findApplication(version)
			last = max(last, applied)
		}
	}
	if last != -forever {
		arrival = min(arrival, last)
	}
	return arrival, isExact
}

// findFirstRead returns when an update of at least version was first read, or arrival
// without one. A mailbox that was lost before then may have had an earlier copy.
func (u *user) findFirstRead(mover, version uint32, arrival time.Duration) time.Duration {
	first := forever
	for _, candidate := range u.findUpdates(mover) {
		if candidate.version >= version {
			first = min(first, candidate.fetched)
		}
	}
	if first == forever {
		return arrival
	}
	return first
}

// hasDrainedMail reports whether chat of sender reached a mailbox that list lacks before the
// end of its drain, whenever it was fetched.
func (u *user) hasDrainedMail(sender *user, list *ownList) bool {
	return slices.ContainsFunc(u.mail, func(entry fetchedMail) bool {
		return entry.arrival != 0 && entry.arrival < list.at+drainDuration && !slices.Contains(list.mailboxes, entry.mailbox) && sender.hasHadMailbox(entry.sender)
	})
}

func (u *user) hasHadMailbox(mailbox uint64) bool {
	return slices.ContainsFunc(u.lists, func(list *ownList) bool { return slices.Contains(list.mailboxes, mailbox) })
}

// hasRetiredMailbox reports whether a drain both began and ended in period.
func (u *user) hasRetiredMailbox(period interval) bool {
	return slices.ContainsFunc(u.lists[1:], func(list *ownList) bool { return list.published >= period.start && list.at+drainDuration <= period.end })
}

// newUpdateDelivery describes where the change to owed is.
func (c *Checker) newUpdateDelivery(mover, recipient *user, owed *ownList, eligibleSince time.Duration) *delivery {
	d := c.newDelivery(mover, recipient, max(owed.at, eligibleSince))
	for _, list := range mover.lists[slices.Index(mover.lists, owed):] {
		if list.published == forever || eligibleSince > list.at {
			continue
		}
		held := holding{isUpdate: true, requested: list.at, acquired: list.published, known: d.findKnownList(list.origin, list.earliest)}
		if list.published == list.call.end {
			held.acquired = max(list.at, list.published-requestTimeout)
		}
		upload := interval{min(list.call.start, list.at), list.published}
		for _, candidate := range list.relays[:min(len(list.relays), 2)] {
			if !c.hasFaultOnUpload(list, candidate, upload) {
				held.relays = append(held.relays, candidate)
			}
		}
		earliestSave := max(upload.start, list.earliest)
		if count := len(mover.listKnownRecordRelays(list)); held.relays == nil {
			held.relays, held.isAmbiguous = c.listRemaining(mover.relays, earliestSave), true
		} else if 0 < count && count < 3 {
			// Without three record relays there is no standby, and any earlier holder of the burst may have it.
			held.relays, held.isAmbiguous = c.listRemaining(c.listHolders(mover, upload), earliestSave), true
		}
		if held.relays != nil {
			d.holdings = append(d.holdings, held)
		}
	}
	for _, current := range mover.devices {
		for _, event := range current.accountEvents {
			if event.List != 0 && event.Version >= owed.version {
				d.addSource(current, event.At)
			}
		}
		// Any device can read a published change from the account record.
		if owed.published != forever && !c.faults.hasAnyLoss(mover.recordRelays, interval{owed.at, forever}) &&
			!c.hasFaultOnUpload(owed, owed.relays[0], interval{owed.at, owed.published}) && eligibleSince <= 0 {
			d.addSource(current, owed.published)
		}
	}
	d.addSource(owed.origin, owed.at)
	return d
}

// hasFaultOnUpload reports whether target may have been no usable holder of list in period.
func (c *Checker) hasFaultOnUpload(list *ownList, target relay, period interval) bool {
	// A relay needs some time to connect again after an outage.
	period.start -= toleratedOutage
	return c.faults.get(target).outages.overlap(period) || list.origin.outages[target].overlap(period) ||
		c.listRecordOutages(list.origin.owner, list, target).overlap(period)
}

// listRecordOutages returns when holder cannot reach two record relays of one certificate
// with list. If a crash hid those certificates, each of the owner's counts.
func (c *Checker) listRecordOutages(owner *user, list *ownList, holder relay) (result intervals) {
	isOfList := func(set recordRelaySet) bool { return set.listDigest == list.digest }
	isObserved := slices.ContainsFunc(owner.recordRelaySets, isOfList)
	for _, set := range owner.recordRelaySets {
		if isObserved && !isOfList(set) {
			continue
		}
		var outages []intervals
		for _, target := range set.relays {
			outages = append(outages, c.faults.listLinkOutages(holder, target))
		}
		result = append(result, findOverlaps(outages)...)
	}
	return result
}

// checkReach counts at most one violation or exemption for a mover and a contact.
func (c *Checker) checkReach(index uint32, recipient *user) {
	eligibility, since := c.plan.GetEligibility(index, recipient.index)
	if eligibility != Eligible {
		return
	}
	if c.isUserLost(index) {
		c.addUnjudgedPairs(CounterPairsWithLostMover, 1)
		return
	}
	mover := c.findUser(index)
	if len(mover.lists) == 1 {
		return
	}
	pair := reachCheck{Checker: c, mover: mover, recipient: recipient, eligibleSince: since}
	for _, owed := range mover.lists[1:] {
		// A change is not owed to a contact who first turns up after its drain.
		if since <= owed.at+drainDuration || mover.hasDrainedMail(recipient, owed) {
			pair.checkChange(owed)
		}
	}
	pair.checkFinalLists()
	pair.attributeUpdateDelay()
	switch {
	case pair.isAwaitingRelease && !pair.isViolated && !c.hasLostRelay(slices.Concat(mover.relays, recipient.relays)):
		c.addUnjudgedPairs(CounterPairsAwaitingRelease, 1)
		return
	case pair.isUnjudged && !pair.isViolated:
		c.addUnjudgedPairs(CounterPairsWithLostRelay, 1)
		return
	case pair.exemption != "" && !pair.isViolated:
		c.summary.Exemptions["update_"+pair.exemption]++
	}
	c.summary.Promises.Reach.Checked++
}

// addUnjudgedPairs adds count to CounterPairsNotJudged, and to the counter of its cause.
func (c *Checker) addUnjudgedPairs(causeCounter string, count int) {
	c.summary.Counters[CounterPairsNotJudged] += int64(count)
	c.summary.Counters[causeCounter] += int64(count)
}

// reachCheck holds the combined outcome for one mover and one contact.
type reachCheck struct {
	*Checker
	outcome
	mover, recipient *user
	eligibleSince    time.Duration
	// isAwaitingRelease means that isWaitingForLostRecordRelays has withheld a verdict.
	isAwaitingRelease bool
}

func (r *reachCheck) addOutcome(next outcome, format string, arguments ...any) {
	if next.isViolated && !r.isViolated {
		r.reportViolation(&r.summary.Promises.Reach, "%v to %v: "+format, append([]any{r.mover, r.recipient}, arguments...)...)
	}
	r.isViolated, r.isUnjudged, r.exemption = r.isViolated || next.isViolated, r.isUnjudged || next.isUnjudged, cmp.Or(r.exemption, next.exemption)
}

func (r *reachCheck) checkChange(owed *ownList) {
	var path *delivery
	getPath := func() *delivery {
		if path == nil {
			path = r.newUpdateDelivery(r.mover, r.recipient, owed, r.eligibleSince)
		}
		return path
	}
	arrival, isExact := r.recipient.findArrival(r.mover.index, owed.version)
	firstRead := r.recipient.findFirstRead(r.mover.index, owed.version, arrival)
	switch {
	case arrival <= owed.at+reachTimeout:
	case !isExact || arrival != forever && r.recipient.hasRetiredMailbox(interval{owed.at, firstRead}):
		r.addOutcome(outcome{exemption: "arrival_time_unknown"}, "")
	case arrival == forever && r.recipient.hasLostAllDevices():
		r.addOutcome(outcome{exemption: "missing_recipient_without_device"}, "")
	case owed.at >= r.end:
		r.addOutcome(outcome{exemption: "merged_in_audit"}, "")
		return
	default:
		if arrival == forever && r.isWaitingForLostRecordRelays(owed) {
			r.isUnjudged, r.isAwaitingRelease = true, true
			return
		}
		result := getPath().judge(arrival, getPath().computeArrivalDeadline(firstRead))
		r.addOutcome(result, "version %d, saved at %v and due at %v, reached a mailbox: %v", owed.version, moment(owed.at), moment(result.due), moment(arrival))
	}
	if !r.plan.HasContact(r.recipient.index, r.mover.index) {
		return
	}
	for _, current := range r.recipient.devices {
		applied, isKnown := current.contacts[r.mover.index].findApplication(owed.version)
		if !isKnown {
			r.summary.Counters[CounterAppliedAtUnknownTime]++
		}
		if current.isLost() || !isKnown || len(current.online) == 0 && applied != forever {
			continue
		}
		result := r.judgeApplication(getPath(), current, owed, applied)
		r.addOutcome(result, "version %d, saved at %v and due at %v, was applied on %v: %v", owed.version, moment(owed.at), moment(result.due), current, moment(applied))
		if isOnline := current.online.cover(interval{owed.at, min(applied, r.end)}); isOnline && (applied != forever || result.isViolated) {
			path.addLatency(&r.summary.SaveToApplied, &r.summary.HealthySaveToApplied, &r.summary.FaultySaveToApplied, interval{owed.at, applied})
			if release := r.estimateRelease(owed, applied); applied >= release { // Otherwise a chat message carried the list first.
				r.summary.ReleaseToApplied.AddInterval(release, applied)
			}
		}
	}
}

// isWaitingForLostRecordRelays reports whether two record relays of the mover were lost before the release
// of owed was overdue, and the audit began before the holder must have released it without them.
func (r *reachCheck) isWaitingForLostRecordRelays(owed *ownList) bool {
	var lossTimes []time.Duration
	for _, target := range r.mover.recordRelays {
		for _, candidate := range r.effects.relays[target] {
			if candidate.key == HostLossKind && candidate.period.end == forever {
				lossTimes = append(lossTimes, candidate.period.start)
				break
			}
		}
	}
	slices.Sort(lossTimes)
	release := r.estimateRelease(owed, forever)
	return len(lossTimes) >= 2 && lossTimes[1] < release+toleratedOutage && r.end < max(release, lossTimes[1])+forcedReleaseTimeout+toleratedOutage
}

// judgeApplication also requires that target has the list after a restore, if a sibling has it.
func (r *reachCheck) judgeApplication(path *delivery, target *device, owed *ownList, applied time.Duration) outcome {
	result := path.judgeDevice(target, applied)
	if result.isViolated || !target.isAudited() || target.contacts[r.mover.index].getFinalList().version >= owed.version {
		return result
	}
	if applied != forever {
		result = outcome{exemption: "missing_" + string(causeDeviceRestored), isViolated: target.findLoss(applied) == forever}
	}
	return r.judgeSiblingCopy(target, result, func(sibling *device) time.Duration {
		applied, _ := sibling.contacts[r.mover.index].findApplication(owed.version)
		return applied
	})
}

// estimateRelease returns the end of the last hold that covers owed and ended before applied.
func (r *reachCheck) estimateRelease(owed *ownList, applied time.Duration) time.Duration {
	release := forever
	for _, list := range r.mover.lists[slices.Index(r.mover.lists, owed):] {
		end := list.at + r.options.Hold
		if list.flags&history.Immediate != 0 {
			end = list.at
		}
		if list == owed || list.at < release && end <= applied {
			release = end
		}
	}
	return release
}

func (r *reachCheck) checkFinalLists() {
	final, isApplied := r.mover.getFinalList(), false
	for _, current := range r.recipient.devices {
		stored := current.contacts[r.mover.index].getFinalList()
		if stored.digest == final.digest && !current.isLost() {
			r.summary.Counters[CounterAppliedByDevices]++
			isApplied = true
		}
	}
	if isApplied {
		r.summary.Counters[CounterAppliedDeliveries]++
	}
}
