package check

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The keys of Summary.Excused: why a missing delivery is not a violation.
const (
	// ExcuseLostWithRelay: a one-node relay may have had the only copy when it
	// lost its disk or was removed.
	ExcuseLostWithRelay = "lost_with_relay"
	// ExcuseSenderOffline: the recipient's relay or the outbox relay was removed
	// or lost its data, and the sender has no online device to send again.
	ExcuseSenderOffline = "sender_offline_after_relay_loss"
	// ExcuseRecipientOffline: the recipient left a removed relay during a fault and
	// went offline, and the sender has not learned the new address.
	ExcuseRecipientOffline = "recipient_offline_after_relay_loss"
	// ExcuseMergedAfterRun: the sender's devices made concurrent changes during
	// faults and went offline, so the merged list did not exist before the audit.
	ExcuseMergedAfterRun = "merged_after_run"
	// ExcuseDeviceRestored: the device came back with an old or empty disk,
	// after the relay may have deleted the mail.
	ExcuseDeviceRestored = "lost_with_device_disk"
)

// fault is a FaultFired event.
type fault history.Event

func (f fault) getInterval() interval { return interval{f.Reference, f.At} }

// touchesDevice reports whether a fault hits the process of a device.
func (c *Checker) touchesDevice(f fault, user, device uint32) bool {
	return f.Flags&history.SkipsTime != 0 || f.Flags&history.OnClient != 0 && c.plan.FindProcess(user, device) == f.Peer
}

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (c *Checker) addFault(event history.Event) {
	if event.Flags&history.Effective != 0 {
		c.summary.FaultsFired[event.Text]++
	}
	c.faults = append(c.faults, fault(event))
}

// indexFaults derives outages and losses from the faults.
func (c *Checker) indexFaults() {
	slices.SortFunc(c.faults, func(a, b fault) int { return cmp.Compare(a.Reference, b.Reference) })
	for _, current := range c.faults {
		if current.Flags&history.LosesData != 0 {
			c.losses = append(c.losses, current)
		}
		if current.Flags&history.Outage == 0 {
			continue
		}
		if last := len(c.outages) - 1; last >= 0 && current.Reference <= c.outages[last].end {
			c.outages[last].end = max(c.outages[last].end, current.At)
		} else {
			c.outages = append(c.outages, current.getInterval())
		}
	}
}

// computeDeadline returns when work that became possible at start is overdue.
// The promise counts from the time that relays are reachable, so a fault before
// the deadline restarts the count when it ends.
func (c *Checker) computeDeadline(start time.Duration) time.Duration {
	for _, outage := range c.outages {
		if outage.start <= start+c.options.ReachDeadline {
			start = max(start, outage.end)
		}
	}
	return start + c.options.ReachDeadline
}

// listLosses returns the faults that destroyed data on a relay of user.
func (c *Checker) listLosses(user uint32) (losses []fault) {
	if len(c.losses) == 0 {
		return nil
	}
	relays := c.plan.ListRelays(user)
	for _, loss := range c.losses {
		if slices.ContainsFunc(relays, func(domain string) bool { return history.Digest(domain) == loss.Mailbox }) {
			losses = append(losses, loss)
		}
	}
	return losses
}

// computeReachableTime returns from when a user certainly has a mailbox again:
// after their last change if one of their relays is removed, and otherwise always.
func (c *Checker) computeReachableTime(user uint32) time.Duration {
	isRemoved := slices.ContainsFunc(c.listLosses(user), func(loss fault) bool { return loss.Flags&history.Permanent != 0 })
	if !isRemoved {
		return 0
	}
	reachable := slices.Max(append(c.plan.ListChangeTimes(user), 0))
	if moved := c.findUser(user).mover; moved != nil && len(moved.requests) > 0 {
		// A user's actions run in order, so slow sends can delay the first request.
		first := slices.MinFunc(moved.requests, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
		reachable = max(reachable, first.At)
	}
	return reachable
}

// hasOnlineDevice reports whether a device of the user runs at the end.
func (u *user) hasOnlineDevice() bool {
	return slices.ContainsFunc(u.devices, func(current *device) bool {
		return !current.isLost && current.isOnlineThroughout(forever, forever)
	})
}

// failure is a delivery that did not happen, or not in time.
type failure struct {
	sender, recipient *user
	// device is nil if the mailbox lacks the delivery.
	device *device
	// sent is when the sender's relay could start the delivery. due is when it
	// was overdue, or forever if the history does not show that.
	sent, due time.Duration
	// senderLosses are the losses of the relays that the sender handed it to.
	senderLosses []fault
	isChat       bool
}

// mayLackAccount reports whether the recipient's relay may have lost the account
// and not created it again in time, which the next login does. Chat is refused
// meanwhile, whereas an update waits.
func (c *Checker) mayLackAccount(failed failure, loss fault) bool {
	owner := failed.recipient
	return !owner.hasOnlineDevice() || failed.isChat && !slices.ContainsFunc(owner.devices, func(current *device) bool {
		obstacles := slices.DeleteFunc(slices.Clone(c.faults), func(candidate fault) bool {
			return candidate.Flags&history.Outage == 0 || candidate.Mailbox != loss.Mailbox && !c.touchesDevice(candidate, owner.index, current.index)
		})
		return canReachRelay(current, obstacles, interval{loss.At, failed.sent})
	})
}

// findExcuse returns the key of Summary.Excused that explains a failure, or an
// empty string.
func (c *Checker) findExcuse(failed failure) string {
	if failed.device != nil && failed.sent <= failed.device.restoredAt && failed.device.restoredAt > 0 {
		return ExcuseDeviceRestored
	}
	recipientLosses := c.listLosses(failed.recipient.index)
	for index, loss := range slices.Concat(recipientLosses, failed.senderLosses) {
		isRecipientRelay, isPermanent := index < len(recipientLosses), loss.Flags&history.Permanent != 0
		switch {
		case failed.due < loss.Reference:
			continue
		case failed.sent <= loss.At:
			return ExcuseLostWithRelay
		case isRecipientRelay && !isPermanent && c.mayLackAccount(failed, loss):
			return ExcuseLostWithRelay
		case (isPermanent || !isRecipientRelay) && c.plan.IsLocal(failed.sender.index) && !failed.sender.hasOnlineDevice():
			return ExcuseSenderOffline
		case isPermanent && isRecipientRelay && c.isMoveUnpublished(failed.recipient, failed.sender):
			return ExcuseRecipientOffline
		}
	}
	return ""
}

// findAuditTime returns the first time at which a device of an offline user is
// known to have run in the audit, or forever.
func (u *user) findAuditTime() time.Duration {
	var offlineAt time.Duration
	var reports []time.Duration
	for _, current := range u.devices {
		reports = append(reports, current.releaseReports...)
		if count := len(current.online); count > 0 && !current.isLost {
			offlineAt = max(offlineAt, current.online[count-1].end)
		}
	}
	return slices.Min(append(slices.DeleteFunc(reports, func(at time.Duration) bool { return at <= offlineAt }), forever))
}

// isMoveUnpublished reports whether a fault may have kept the last change of an
// offline user from the locator record, so that a sender had no way to learn it.
func (c *Checker) isMoveUnpublished(moved, sender *user) bool {
	if moved.mover == nil || len(moved.mover.saves) == 0 || moved.hasOnlineDevice() {
		return false
	}
	last := slices.MaxFunc(moved.mover.saves, func(a, b history.Event) int { return cmp.Compare(a.Version, b.Version) })
	auditedAt := moved.findAuditTime()
	for _, current := range sender.devices {
		stored := current.contacts[moved.index]
		if stored == nil || stored.getFinalList().version < last.Version {
			continue
		}
		// The audit reads the mailboxes and then runs the devices, which publish
		// the list. What the sender learns from that comes too late.
		index := slices.IndexFunc(stored.applied, func(list signedList) bool { return list.version >= last.Version })
		if index < 0 || stored.applied[index].at < auditedAt {
			return false
		}
	}
	if c.isLocatorWritten(moved, last.Version, min(auditedAt, c.computeDeadline(last.At))) {
		return false
	}
	// A killed process records no failed write, so any transient fault counts.
	faults := slices.DeleteFunc(slices.Clone(c.faults), func(candidate fault) bool {
		return candidate.Flags&history.Outage == 0 || candidate.Flags&history.Permanent != 0
	})
	return hasFaultDuring(faults, interval{last.At, last.At + recoveryTime}) && !canReachRelay(moved.findDevice(last.Device), faults, interval{last.At, forever})
}

// isLocatorWritten reports whether a relay confirmed a locator of at least version
// before end, and lost no data afterwards.
func (c *Checker) isLocatorWritten(owner *user, version uint32, end time.Duration) bool {
	return slices.ContainsFunc(owner.locatorWrites, func(write history.Event) bool {
		return write.Version >= version && write.At < end && !slices.ContainsFunc(c.losses, func(loss fault) bool {
			return loss.Mailbox == write.Mailbox && write.Reference <= loss.At
		})
	})
}

// isComparableAcrossHosts reports whether no loss of data can excuse the final
// list of a mover. Only then can the hosts of both users compare it. The answer
// depends on the schedule alone, so it is the same on both.
func (c *Checker) isComparableAcrossHosts(mover, contact uint32) bool {
	return len(c.listLosses(contact)) == 0 && !slices.ContainsFunc(c.listLosses(mover), func(loss fault) bool {
		return loss.Flags&history.Permanent == 0 || slices.ContainsFunc(c.plan.ListChangeTimes(mover), func(at time.Duration) bool { return at < loss.Reference })
	})
}
