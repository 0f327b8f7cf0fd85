package check

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// cause says why a delivery has no path. It ends a key of Summary.Exemptions.
type cause string

const (
	// No relay has the mail, and no device that has it is online.
	causeSenderOffline cause = "sender_offline"
	// No relay has the mail, and the devices that have it reach no relay of the sender.
	causeSenderCutOff cause = "sender_cut_off"
	// Every copy was on a disk that a fault destroyed.
	causeAllCopiesLost cause = "all_copies_destroyed"
	// The relays that have the mail are down, and no device can replace them.
	causeHolderDown cause = "holder_down"
	// Every relay of the recipient is down, or has lost the account.
	causeRecipientDown cause = "recipient_relay_down"
	// Every relay of the recipient was removed.
	causeRecipientGone cause = "recipient_without_relay"
	// Every relay and record relay that the sender knows of the recipient was removed.
	causeRecordRelaysGone cause = "recipient_without_record_relay"
	// The relay that got the mail lost it, or no longer forwards it, and no device of the sender is online.
	causeSenderOfflineAfterLoss cause = "sender_offline_after_loss"
	// The relays are up, and a partition separates them.
	causePartition cause = "partition"
	// The time passed in a calendar jump.
	causeCalendarJump cause = "calendar_jump"
	// The receiving device is offline or cut off.
	causeDeviceOffline cause = "device_offline"
	// The device has missed a sibling's change, and all relays and record relays that it knows were removed.
	causeDeviceIsolated cause = "device_without_relay"
	// The device had the mail, and lost it in a restore. No sibling has it.
	causeDeviceRestored cause = "device_restored"
)

// deadline is a time limit with the reason for its extension.
type deadline struct {
	at time.Duration
	// cause belongs to the longest time without a path, and blockedAt is the first such time.
	cause     cause
	blockedAt time.Duration
}

// computeDeadline returns when timeout has passed since start. findCause returns why
// there is no path at a time, or "", and is constant between bounds. A period
// without a path counts twice, because retries back off for about as long as they
// have failed, but it never moves the deadline further than timeout past its end.
func computeDeadline(start, timeout time.Duration, bounds []time.Duration, findCause func(time.Duration) cause) deadline {
	result := deadline{at: start + timeout, blockedAt: forever}
	var longest time.Duration
	from := start
	for _, until := range removeDuplicates(append(bounds, forever)) {
		if until <= from {
			continue
		}
		if from >= result.at {
			break
		}
		if blocked := findCause(from); blocked != "" {
			if result.blockedAt = min(result.blockedAt, from); until == forever {
				result.at, result.cause = forever, blocked
				break
			}
			if until-from > longest {
				longest, result.cause = until-from, blocked
			}
			result.at = min(result.at+2*(until-from), until+timeout)
		}
		from = until
	}
	return result
}

// requestTimeout is the part of a successful call in which the sender is taken to have a path.
const requestTimeout = time.Minute

// holding says that relays have a delivery for the addresses that the sender knew at acquired.
type holding struct {
	relays []relay
	// isAmbiguous means that only one of relays has it, and the history does not say which.
	isAmbiguous bool
	isUpdate    bool
	// requested is before the relays stored it, and acquired is when the successful request began.
	requested, acquired time.Duration
	known               *ownList
}

// source is a device that has a delivery during period, and can send it again.
type source struct {
	device *device
	period interval
}

// delivery is mail that a sender owes a recipient since start.
type delivery struct {
	*Checker
	sender, recipient *user
	start             time.Duration
	holdings          []holding
	sources           []source
	// accountOutages are the periods in which a relay lacks the recipient's account or drain.
	accountOutages map[relay]intervals
}

func (c *Checker) newDelivery(sender, recipient *user, start time.Duration) *delivery {
	d := &delivery{Checker: c, sender: sender, recipient: recipient, start: start}
	for _, target := range recipient.relays {
		for _, loss := range c.faults.get(target).losses {
			hasChanged := slices.ContainsFunc(recipient.lists, func(list *ownList) bool { return list.published >= loss.start && list.at <= loss.end })
			if !loss.isPermanent && (loss.start == 0 || hasChanged) {
				repaired := c.findSessionEnd(recipient.devices, []relay{target}, loss.end)
				setEntry(&d.accountOutages, target, append(d.accountOutages[target], interval{loss.end, repaired}))
			}
		}
	}
	return d
}

func (d *delivery) addSource(holder *device, since time.Duration) {
	d.sources = append(d.sources, source{holder, interval{since, holder.findLoss(since)}})
}

// findKnownList returns the newest list of the recipient that holder has at the given time.
func (d *delivery) findKnownList(holder *device, at time.Duration) *ownList {
	if d.sender == d.recipient {
		return d.recipient.findPublishedList(at)
	}
	var version uint32
	if stored := holder.contacts[d.recipient.index]; stored != nil {
		for _, list := range stored.applied {
			if list.at <= at && at < holder.findLoss(list.at) {
				version = max(version, list.version)
			}
		}
	}
	return d.recipient.findList(version)
}

func (d *delivery) listRelays() []relay {
	return removeDuplicates(slices.Concat(d.sender.relays, d.recipient.relays))
}

// computeArrivalDeadline returns when the mail must be in a mailbox of the recipient
// that keeps it until horizon.
func (d *delivery) computeArrivalDeadline(horizon time.Duration) deadline {
	bounds := d.faults.appendBounds([]time.Duration{d.end}, slices.Concat(d.listRelays(), d.recipient.recordRelays))
	for _, held := range d.holdings {
		bounds = append(bounds, held.acquired)
	}
	for _, current := range d.sources {
		bounds = append(current.device.appendBounds(bounds), current.period.start)
		bounds = current.device.appendListBounds(bounds)
		if stored := current.device.contacts[d.recipient.index]; stored != nil {
			for _, list := range stored.applied {
				bounds = append(bounds, list.at)
			}
		}
	}
	for _, list := range slices.Concat(d.sender.lists[1:], d.recipient.lists[1:]) {
		bounds = append(bounds, list.at, list.published, list.at+drainDuration)
	}
	for _, outages := range d.accountOutages {
		bounds = outages.appendBounds(bounds)
	}
	return computeDeadline(d.start, reachTimeout, bounds, func(at time.Duration) cause {
		blocked := d.findCause(at, horizon)
		if at >= d.end && (blocked == causeSenderOffline || blocked == causeSenderOfflineAfterLoss) {
			return cmp.Or(d.findCause(d.end-1, horizon), blocked) // All devices are offline after the run.
		}
		return blocked
	})
}

// findCause returns "" if the mail has a path at the given time.
func (d *delivery) findCause(at, horizon time.Duration) cause {
	if d.faults.jumps.contain(at) {
		return causeCalendarJump
	}
	current := d.recipient.findPublishedList(at)
	// A crash can hide that a list was published, although the sender has it.
	for _, from := range d.sources {
		if known := d.findKnownList(from.device, at); known.version > current.version {
			current = known
		}
	}
	var targets []relay
	for _, target := range current.relays {
		if d.hasAccount(target, at) && !d.faults.losesMail(target, at, horizon) {
			targets = append(targets, target)
		}
	}
	if len(d.listRemaining(current.relays, at)) == 0 {
		return causeRecipientGone
	} else if len(targets) == 0 {
		return causeRecipientDown
	}
	heldCause := d.findHeldCause(at, horizon, current, targets)
	if heldCause == "" {
		return ""
	}
	sourceCause := causeAllCopiesLost
	for _, from := range d.sources {
		switch {
		case at >= from.period.end:
		case from.device.isolation.contain(at) && sourceCause == causeAllCopiesLost:
			sourceCause = causeDeviceIsolated
		case at < from.period.start || !from.device.isRunning(at):
			if sourceCause == causeAllCopiesLost {
				sourceCause = causeSenderOffline
			}
		default:
			if sourceCause = d.findSourceCause(from.device, at, horizon, current, targets); sourceCause == "" {
				return ""
			}
		}
	}
	if heldCause == causeSenderOfflineAfterLoss && sourceCause == causeAllCopiesLost {
		return sourceCause // A holder keeps no copy of what it has delivered.
	}
	if heldCause == causeAllCopiesLost || sourceCause == causePartition || sourceCause == causeRecordRelaysGone || sourceCause == causeSenderCutOff {
		return sourceCause
	}
	return heldCause
}

func (d *delivery) hasAccount(target relay, at time.Duration) bool {
	return d.faults.isUp(target, at) && !d.accountOutages[target].contain(at)
}

// findHeldCause returns "" if a relay that has the mail can deliver it without any device.
func (d *delivery) findHeldCause(at, horizon time.Duration, current *ownList, targets []relay) cause {
	result := causeAllCopiesLost
	for _, held := range d.holdings {
		if at < held.acquired {
			continue
		}
		since, usable := interval{held.requested, at}, targets
		if d.faults.hasAnyLoss(d.recipient.relays, since) {
			// The holder may have delivered to the lost disk. Only an address that it has
			// had throughout, on another relay, is still certain to get the mail.
			usable = slices.DeleteFunc(slices.Clone(targets), func(target relay) bool {
				return d.faults.hasLoss(target, since) || !slices.Contains(held.known.mailboxes, current.mailboxes[slices.Index(current.relays, target)])
			})
		}
		openCount := 0
		for _, holder := range held.relays {
			switch {
			case d.faults.hasLoss(holder, since) || len(d.listRemaining([]relay{holder}, at)) == 0:
			case !d.faults.isUp(holder, at):
				result = causeHolderDown
			case !slices.ContainsFunc(d.listUploadedLists(held, at), func(known *ownList) bool { return !d.hasRoute(holder, known, current, usable, at, horizon) }):
				openCount++
			case len(usable) == 0 || len(d.listRemaining(held.known.relays, at)) == 0 || d.hasRoute(holder, held.known, current, usable, at, horizon):
				result = causeSenderOfflineAfterLoss
			default:
				result = causePartition
			}
		}
		if openCount == len(held.relays) || openCount > 0 && !held.isAmbiguous {
			return ""
		}
	}
	return result
}

// listUploadedLists returns the lists of the recipient for which held may be at the given time. A device
// replaces the addresses of a held update with those that it learns.
func (d *delivery) listUploadedLists(held holding, at time.Duration) []*ownList {
	lists := []*ownList{held.known}
	for _, from := range d.sources {
		if stored := from.device.contacts[d.recipient.index]; stored != nil && held.isUpdate {
			for _, applied := range stored.applied {
				if known := d.recipient.findList(applied.version); applied.at <= at && known.version > held.known.version && !slices.Contains(lists, known) {
					lists = append(lists, known)
				}
			}
		}
	}
	return lists
}

// findSourceCause returns "" if a running device can send the mail through a relay of the sender.
func (d *delivery) findSourceCause(from *device, at, horizon time.Duration, current *ownList, targets []relay) cause {
	known, result := d.findKnownList(from, at), causeSenderCutOff
	for _, held := range d.holdings {
		// Until a mailbox that has the mail is lost, or unlisted, the sender has no reason to use another address.
		for _, uploaded := range d.listUploadedLists(held, at) {
			for index, target := range uploaded.relays {
				if held.acquired <= at && uploaded.version < known.version && d.faults.isUp(target, at) && d.faults.losesMail(target, at, horizon) && slices.Contains(known.mailboxes, uploaded.mailboxes[index]) {
					known = uploaded
				}
			}
		}
	}
	for _, holder := range from.findOwnList(at).relays {
		if !d.isConnected(from, holder, at) {
			continue
		}
		if result = causePartition; len(d.listRemaining(slices.Concat(known.relays, d.recipient.listKnownRecordRelays(known)), at)) == 0 {
			result = causeRecordRelaysGone
		}
		isLinked := func(target relay) bool { return d.faults.isLinked(holder, target, at) }
		// A device looks the recipient up if all known addresses fail, through its own relay.
		canLookUp := !slices.ContainsFunc(known.relays, func(target relay) bool { return d.faults.isUp(target, at) }) && !d.recipient.hasFlagAfter(known, history.RetiresLocator) &&
			(known == current || slices.ContainsFunc(d.recipient.listKnownRecordRelays(known), isLinked))
		if d.hasRoute(holder, known, current, targets, at, horizon) || canLookUp && slices.ContainsFunc(targets, isLinked) {
			return ""
		}
	}
	return result
}

// hasRoute reports whether holder reaches one of targets, which are relays of current,
// through an address of known: directly, or by the drain of that address.
func (d *delivery) hasRoute(holder relay, known, current *ownList, targets []relay, at, horizon time.Duration) bool {
	for index, first := range known.relays {
		if !d.hasAccount(first, at) || !d.faults.isLinked(holder, first, at) {
			continue
		}
		if slices.Contains(current.mailboxes, known.mailboxes[index]) {
			if slices.Contains(targets, first) {
				return true
			}
		} else if d.recipient.isForwarding(known, at) && !d.mayForwardToLostMailbox(current, at, horizon) &&
			slices.ContainsFunc(targets, func(target relay) bool { return d.faults.isLinked(first, target, at) }) {
			return true
		}
	}
	return false
}

// mayForwardToLostMailbox reports whether the recipient has saved a list after current of which no relay keeps mail until
// horizon. A drain forwards straight to the newest list, and the history does not show whether a device has redirected it yet.
func (d *delivery) mayForwardToLostMailbox(current *ownList, at, horizon time.Duration) bool {
	return slices.ContainsFunc(d.recipient.lists, func(saved *ownList) bool {
		return saved.version > current.version && saved.at <= at &&
			!slices.ContainsFunc(saved.relays, func(target relay) bool { return !d.faults.losesMail(target, at, horizon) })
	})
}

// isForwarding reports whether the addresses that were removed since old forward at the given time.
func (u *user) isForwarding(old *ownList, at time.Duration) bool {
	later := u.lists[slices.Index(u.lists, old)+1:]
	return len(later) > 0 && later[0].published <= at && at < later[0].at+drainDuration && !u.hasFlagAfter(old, history.NoForward)
}

// outcome is the verdict on one obligation. The zero value means that it was met in time.
type outcome struct {
	isViolated, isUnjudged bool
	// exemption is a key of Summary.Exemptions.
	exemption string
	due       time.Duration
}

// isOnLostHost reports whether the delivery depends on a relay whose host was lost.
func (d *delivery) isOnLostHost() bool { return d.hasLostRelay(d.listRelays()) }

func (c *Checker) hasLostRelay(targets []relay) bool {
	return slices.ContainsFunc(targets, func(target relay) bool { return slices.Contains(c.lostRelays, target) })
}

// judge compares the time at which something happened, or forever, with its deadline.
func (d *delivery) judge(actual time.Duration, due deadline) outcome {
	switch {
	case actual <= d.start+reachTimeout:
		return outcome{}
	case actual == forever && d.isOnLostHost():
		return outcome{isUnjudged: true, due: due.at}
	case actual != forever && actual > due.at && actual-due.at <= d.options.TimeoutSkew &&
		d.isDisturbed(slices.Concat(d.listRelays(), d.sender.recordRelays), interval{d.start, due.at}):
		return outcome{exemption: "late_real_time_timeouts"}
	case actual > due.at || actual == forever && (due.blockedAt >= d.end || d.isEndedByFinalPhase(due.cause)):
		isLost := d.isOnLostHost()
		return outcome{isViolated: !isLost, isUnjudged: isLost, due: due.at}
	case due.cause == "" || due.cause == causeDeviceOffline && actual != forever:
		return outcome{}
	case actual == forever:
		return outcome{exemption: "missing_" + string(due.cause)}
	}
	return outcome{exemption: "late_" + string(due.cause)}
}

// judgeDevice judges the time at which target stored the mail, or forever. A loss
// exempts nothing that target should have fetched before it.
func (d *delivery) judgeDevice(target *device, stored time.Duration) (result outcome) {
	if stored != forever {
		stored = min(stored, d.end) // The audit runs the devices one after another.
	}
	if stored <= d.start+reachTimeout || len(target.online) == 0 && (stored != forever || !target.isAudited()) {
		return outcome{}
	}
	if stored != forever && stored <= d.addFetchTime(target, deadline{at: d.start + reachTimeout}).at {
		return outcome{}
	}
	horizons := []time.Duration{stored}
	for _, own := range d.recipient.relays {
		for _, loss := range d.faults.get(own).losses {
			if d.start < loss.end && loss.end < stored {
				horizons = append(horizons, loss.end-1)
			}
		}
	}
	for _, loss := range target.losses {
		if d.start < loss.end && loss.end < stored {
			horizons = append(horizons, loss.end-1)
		}
	}
	for _, horizon := range removeDuplicates(horizons) {
		due := d.addFetchTime(target, d.computeArrivalDeadline(horizon))
		if result = d.judge(stored, due); horizon == stored || due.at < horizon && (result.isViolated || result.isUnjudged) {
			break
		}
	}
	return result
}

// addFetchTime extends arrival until target has been connected for sessionTimeout.
// The audit runs a device until it has fetched everything.
func (d *delivery) addFetchTime(target *device, arrival deadline) deadline {
	if arrival.at == forever {
		return arrival
	}
	bounds := d.faults.appendBounds(target.appendBounds([]time.Duration{d.end}), d.recipient.relays)
	fetched := computeDeadline(arrival.at-sessionTimeout, sessionTimeout, bounds, func(at time.Duration) cause {
		if target.isolation.contain(at) {
			return causeDeviceIsolated
		}
		if at >= d.end && target.isAudited() {
			return ""
		}
		for _, own := range d.listRemaining(d.recipient.relays, at) {
			if !d.isConnected(target, own, at) || d.faults.jumps.contain(at) {
				return causeDeviceOffline
			}
		}
		return ""
	})
	if fetched.cause == causeDeviceIsolated {
		arrival.cause = ""
	}
	return deadline{fetched.at, cmp.Or(arrival.cause, fetched.cause), min(arrival.blockedAt, fetched.blockedAt)}
}

// addLatency adds a sample to total, and to one of the other two.
func (d *delivery) addLatency(total, healthy, faulty *Histogram, period interval) (isHealthy bool) {
	total.AddInterval(period.start, period.end)
	relays := d.listRelays()
	isHealthy = !d.isDisturbed(relays, interval{period.start - aftermath, period.end}) && !d.hasHostLoss(relays, period)
	if isHealthy {
		healthy.AddInterval(period.start, period.end)
	} else {
		faulty.AddInterval(period.start, period.end)
	}
	return isHealthy
}

// isDisturbed reports whether any fault hit one of relays, or a device of either user, in period.
func (d *delivery) isDisturbed(relays []relay, period interval) bool {
	isHit := func(current *device) bool { return current.outages[0].overlap(period) }
	return d.faults.isDisturbed(relays, period) || slices.ContainsFunc(d.sender.devices, isHit) || slices.ContainsFunc(d.recipient.devices, isHit)
}
