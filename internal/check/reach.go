package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// checkOutgoingReach judges each eligible contact of a local mover, or enters
// the contact in the ledger if another host has their mailbox.
func (c *Checker) checkOutgoingReach(owner *user) {
	if len(owner.mover.changes) == 0 {
		return
	}
	c.summary.Counters[CounterMovers]++
	for _, contact := range c.plan.ListEligible(owner.index) {
		if !c.plan.IsReachable(contact) {
			c.summary.Counters[CounterUnreachableContacts]++
			continue
		}
		switch {
		case c.plan.IsLocal(contact):
			c.checkContactReached(owner.index, owner.mover, c.findUser(contact))
		case c.isComparableAcrossHosts(owner.index, contact):
			c.summary.UpdateLedger.expect(entry{owner.index, contact, owner.mover.finalList})
		default:
			c.summary.Counters[CounterUncheckedBetweenHosts]++
			continue
		}
		c.summary.Promises.Reach.Checked++
	}
}

// checkIncomingUpdates judges the updates that recipient got from one mover.
func (c *Checker) checkIncomingUpdates(recipient *user, updates []update) {
	index := updates[0].mover
	if !c.plan.IsEligible(index, recipient.index) {
		c.summary.Promises.Privacy.addViolation("user %d got an update from user %d but is not an eligible contact", recipient.index, index)
		return
	}
	sender := c.findUser(index).mover
	if !c.plan.IsLocal(index) {
		sender = c.estimateMover(updates)
		if c.plan.IsReachable(recipient.index) && c.isComparableAcrossHosts(index, recipient.index) {
			c.summary.UpdateLedger.observe(entry{index, recipient.index, sender.finalList})
			c.checkContactReached(index, sender, recipient)
		}
	} else if sender == nil {
		sender = &mover{}
	}
	c.checkReceivedBudget(recipient, sender, updates)
}

// reachCheck judges one mover and one contact.
type reachCheck struct {
	*Checker
	owner, recipient *user
	sender           *mover
	// reachable is the time before which nothing is owed to the recipient.
	reachable time.Duration
	// problem is the first failure without an excuse, and excuse that of another.
	problem, excuse string
	// isApplied is true once a device has stored the final list.
	isApplied bool
}

// checkContactReached counts at most one violation for a mover and a contact.
func (c *Checker) checkContactReached(index uint32, sender *mover, recipient *user) {
	if len(sender.changes) == 0 {
		return
	}
	r := reachCheck{Checker: c, owner: c.findUser(index), recipient: recipient, sender: sender, reachable: c.computeReachableTime(recipient.index)}
	if sender.unmergedVersion != 0 {
		r.excuse = ExcuseMergedAfterRun
	}
	r.checkMailbox(recipient.findUpdates(index))
	if c.plan.HasContact(recipient.index, index) {
		for _, current := range recipient.devices {
			if !current.isLost {
				r.checkApplied(current, cmp.Or(current.contacts[index], &storedContact{}))
			}
		}
	}
	if r.isApplied {
		c.summary.Counters[CounterAppliedDeliveries]++
	}
	if r.problem != "" {
		c.summary.Promises.Reach.addViolation("mover %d, contact %d: %s", index, recipient.index, r.problem)
	} else if r.excuse != "" {
		c.summary.Excused[r.excuse]++
	}
}

// addFailure reports whether the failure has an excuse.
func (r *reachCheck) addFailure(current *device, owed change, due time.Duration, format string, arguments ...any) (isExcused bool) {
	failed := failure{sender: r.owner, recipient: r.recipient, device: current, sent: r.findDeliveryStart(owed), due: due}
	for _, loss := range r.losses {
		for _, uploaded := range r.sender.announcements {
			if uploaded.relay == loss.Mailbox {
				failed.senderLosses = append(failed.senderLosses, loss)
			}
		}
	}
	if excuse := r.findExcuse(failed); excuse != "" {
		r.excuse = excuse
		return true
	}
	r.problem = cmp.Or(r.problem, fmt.Sprintf(format, arguments...))
	return false
}

// findDeliveryStart returns when the outbox relay released owed. If a crash hid
// the reply to the upload, the mover's events give only an upper bound, and the
// first arrival in another contact's mailbox may be a tighter one.
func (r *reachCheck) findDeliveryStart(owed change) time.Duration {
	start := owed.released
	for _, set := range r.sender.announcements {
		if !set.isRedirection && slices.ContainsFunc(set.heldReports, func(report history.Event) bool { return report.Version >= owed.version }) {
			return start
		}
	}
	if !r.plan.IsLocal(r.owner.index) {
		return start
	}
	for _, contact := range r.plan.ListEligible(r.owner.index) {
		for _, candidate := range r.findUser(contact).findUpdates(r.owner.index) {
			if contact != r.recipient.index && candidate.version >= owed.version && candidate.arrival != 0 {
				start = min(start, candidate.arrival)
			}
		}
	}
	return start
}

func (r *reachCheck) getLastChange() change {
	return slices.MaxFunc(r.sender.changes, func(a, b change) int { return cmp.Compare(a.version, b.version) })
}

func (r *reachCheck) checkMailbox(updates []update) {
	if len(updates) == 0 {
		r.addFailure(nil, r.getLastChange(), forever, "no update is in the mailbox")
		return
	}
	if newest := updates[len(updates)-1]; !r.sender.isFinalList(newest.version, newest.list) {
		r.addFailure(nil, r.getLastChange(), forever, "the newest update, version %d, does not carry the final list", newest.version)
	}
	for _, owed := range r.sender.changes {
		arrival := forever
		for _, candidate := range updates {
			if candidate.version >= owed.version {
				arrival = min(arrival, candidate.arrival)
			}
		}
		if arrival == forever {
			r.addFailure(nil, owed, forever, "no update has version %d or greater", owed.version)
		} else if deadline := r.computeDeadline(max(owed.saved, r.reachable)); arrival > deadline {
			r.addFailure(nil, owed, forever, "version %d arrived at %v, after the deadline %v", owed.version, arrival, deadline)
		}
	}
}

// checkApplied judges one device, and records its latencies.
func (r *reachCheck) checkApplied(current *device, stored *storedContact) {
	for _, owed := range r.sender.changes {
		applied := forever
		if index := slices.IndexFunc(stored.applied, func(list signedList) bool { return list.version >= owed.version }); index >= 0 {
			applied = stored.applied[index].at
		} else if stored.audited.version >= owed.version {
			// A crash hid the event, so the time is unknown.
			r.summary.Counters[CounterAppliedAtUnknownTime]++
			continue
		}
		isExcused := false
		for _, period := range current.online {
			if deadline := r.computeDeadline(max(owed.saved, r.reachable, period.start)); deadline <= period.end && applied > deadline {
				isExcused = r.addFailure(current, owed, deadline,
					"device %d was online but had not applied version %d at the deadline %v", current.index, owed.version, deadline)
			}
		}
		if !isExcused && current.isOnlineThroughout(owed.saved, applied) {
			r.summary.SaveToApplied.AddInterval(owed.saved, applied)
			if applied >= owed.released { // Otherwise a chat message carried the list first.
				r.summary.ReleaseToApplied.AddInterval(owed.released, applied)
			}
		}
	}
	if final := stored.getFinalList(); r.sender.isFinalList(final.version, final.digest) {
		r.summary.Counters[CounterAppliedByDevices]++
		r.isApplied = true
	} else if current.isAudited {
		r.addFailure(current, r.getLastChange(), forever, "device %d ended with version %d, which is not the final list", current.index, final.version)
	}
}

// addUpdate judges the bytes of an update, and keeps it for the other checks.
func (c *Checker) addUpdate(event history.Event) {
	if event.Flags&history.Injected != 0 {
		c.summary.Counters[CounterInjectedUpdates]++
		return
	}
	c.summary.Promises.Privacy.Checked++
	if event.Flags&history.RevealsRecipient != 0 {
		c.summary.Promises.Privacy.addViolation("the update of user %d from user %d: %s", event.User, event.Peer, event.Text)
	}
	if event.Flags&history.Unreadable != 0 {
		c.summary.Promises.Reach.addViolation("user %d cannot read the update with UID %d: %s", event.User, event.UID, event.Text)
		return
	}
	c.summary.Counters[CounterFetchedUpdateBytes] += int64(event.Size)
	c.summary.Maxima[MaximumUpdateBytes] = max(c.summary.Maxima[MaximumUpdateBytes], int64(event.Size))
	c.summary.Maxima[MaximumKeyPackets] = max(c.summary.Maxima[MaximumKeyPackets], int64(event.Count))
	recipient := c.getUser(event.User)
	recipient.updates = append(recipient.updates, update{
		mover: event.Peer, version: event.Version, list: event.List, payload: event.Message,
		mailbox: event.Mailbox, uid: event.UID, arrival: event.Reference, flags: event.Flags,
	})
}
