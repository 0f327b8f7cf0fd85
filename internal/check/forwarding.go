package check

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// listReceivedMail returns every read of an update, or of chat from another user.
func listReceivedMail(owner *user) []fetchedMail {
	mail := slices.DeleteFunc(slices.Clone(owner.mail), func(entry fetchedMail) bool { return owner.hasHadMailbox(entry.sender) })
	for _, entry := range owner.updates {
		mail = append(mail, fetchedMail{message: uint64(entry.mover)<<32 | uint64(entry.version), mailbox: entry.mailbox, arrival: entry.arrival, at: entry.fetched, isAudited: entry.flags&history.Audited != 0})
	}
	return mail
}

// checkLateFetches is checkForwarding for a run without an audit. Mail that was still
// unfetched when its forward was due must have reached a current mailbox by then, since a later copy may be a resend.
func (c *Checker) checkLateFetches(owner *user) {
	if !c.options.HasAllFetches || len(owner.lists) == 1 || owner.hasLostAllDevices() || owner.hasFlagAfter(owner.lists[0], history.NoForward) {
		return
	}
	mail, final := listReceivedMail(owner), owner.getFinalList()
	if len(c.listRemaining(final.relays, final.at)) == 0 {
		return // The new relay was removed between the sign-up and the save, so no current mailbox exists.
	}
	firstReads, isChecked := map[uint64]time.Duration{}, map[uint64]bool{}
	for _, entry := range mail {
		firstReads[entry.message] = min(cmp.Or(firstReads[entry.message], forever), entry.at)
	}
	for _, entry := range mail {
		if isChecked[entry.message] || entry.arrival == 0 || final.published == forever || slices.Contains(final.mailboxes, entry.mailbox) ||
			c.faults.hasAnyLoss(owner.relays, interval{owner.lists[1].earliest, forever}) {
			continue
		}
		due := c.computeForwardDeadline(owner, max(entry.arrival, final.published))
		if firstReads[entry.message] <= due {
			continue
		}
		isChecked[entry.message] = true
		c.summary.Promises.Forwarding.Checked++
		if !slices.ContainsFunc(mail, func(other fetchedMail) bool {
			return other.message == entry.message && slices.Contains(final.mailboxes, other.mailbox) && other.arrival <= due
		}) {
			c.reportViolation(&c.summary.Promises.Forwarding, "mail that reached a removed mailbox of %v at %v, and was first fetched at %v, was in no current mailbox by %v",
				owner, moment(entry.arrival), moment(entry.at), moment(due))
		}
	}
}

// computeForwardDeadline returns when mail that a drain has had since start must have
// passed through all of owner's relays.
func (c *Checker) computeForwardDeadline(owner *user, start time.Duration) time.Duration {
	return computeDeadline(start, reachTimeout, c.faults.appendBounds(nil, owner.relays), func(at time.Duration) cause {
		remaining := c.listRemaining(owner.relays, at)
		for _, source := range remaining {
			if c.faults.jumps.contain(at) || slices.ContainsFunc(remaining, func(target relay) bool { return !c.faults.isLinked(source, target, at) }) {
				return causePartition
			}
		}
		return ""
	}).at
}
