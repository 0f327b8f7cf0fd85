package check

import (
	"fmt"
	"slices"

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
		c.summary.Promises.Reach.Checked++
		if c.plan.IsLocal(contact) {
			c.checkContactReached(owner.index, owner.mover, c.findUser(contact))
		} else {
			c.summary.UpdateLedger.expect(entry{owner.index, contact, owner.mover.finalList})
		}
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
		if c.plan.IsReachable(recipient.index) {
			c.summary.UpdateLedger.observe(entry{index, recipient.index, sender.finalList})
			c.checkContactReached(index, sender, recipient)
		}
	} else if sender == nil {
		sender = &mover{}
	}
	c.checkReceivedBudget(recipient, sender, updates)
}

// checkContactReached counts at most one violation for a mover and a contact.
func (c *Checker) checkContactReached(index uint32, sender *mover, recipient *user) {
	problem := c.checkMailbox(sender, recipient.findUpdates(index))
	if c.plan.HasContact(recipient.index, index) {
		for _, current := range recipient.devices {
			if found := c.checkApplied(sender, current, current.contacts[index]); found != "" && problem == "" {
				problem = fmt.Sprintf("device %d %s", current.index, found)
			}
		}
	}
	if problem != "" {
		c.summary.Promises.Reach.addViolation("mover %d, contact %d: %s", index, recipient.index, problem)
	}
}

// checkMailbox returns why updates do not deliver the changes of sender in
// time, or an empty string.
func (c *Checker) checkMailbox(sender *mover, updates []update) string {
	if len(updates) == 0 {
		return "no update is in the mailbox"
	}
	if newest := updates[len(updates)-1]; newest.list != sender.finalList {
		return fmt.Sprintf("the newest update, version %d, does not carry the final list", newest.version)
	}
	for _, owed := range sender.changes {
		arrival := forever
		for _, candidate := range updates {
			if candidate.version >= owed.version {
				arrival = min(arrival, candidate.arrival)
			}
		}
		if arrival == forever {
			return fmt.Sprintf("no update has version %d or greater", owed.version)
		}
		if deadline := c.computeDeadline(owed.saved); arrival > deadline {
			return fmt.Sprintf("version %d arrived at %v, after the deadline %v", owed.version, arrival, deadline)
		}
	}
	return ""
}

// checkApplied records the latencies of one device, and returns why it did not
// apply the changes of sender in time, or an empty string.
func (c *Checker) checkApplied(sender *mover, current *device, stored *storedContact) (problem string) {
	if stored == nil {
		stored = &storedContact{}
	}
	for _, owed := range sender.changes {
		applied := forever
		if index := slices.IndexFunc(stored.applied, func(list signedList) bool { return list.version >= owed.version }); index >= 0 {
			applied = stored.applied[index].at
		} else if stored.audited.version >= owed.version {
			// The audit applied it, or a crash hid the event: the time is unknown.
			c.summary.Counters[CounterAppliedAtUnknownTime]++
			continue
		}
		if current.isOnlineThroughout(owed.saved, applied) {
			c.summary.SaveToApplied.addInterval(owed.saved, applied)
			if applied >= owed.released { // Otherwise a chat message carried the list first.
				c.summary.ReleaseToApplied.addInterval(owed.released, applied)
			}
		}
		for _, period := range current.online {
			if deadline := c.computeDeadline(max(owed.saved, period.start)); deadline <= period.end && applied > deadline {
				problem = fmt.Sprintf("was online but had not applied version %d at the deadline %v", owed.version, deadline)
			}
		}
	}
	final := stored.getFinalList()
	if final.digest == sender.finalList {
		c.summary.Counters[CounterAppliedByDevices]++
	} else if current.isAudited && !current.isLost && problem == "" {
		problem = fmt.Sprintf("ended with version %d, which is not the final list", final.version)
	}
	return problem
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
