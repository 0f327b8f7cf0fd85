package check

import (
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// arrivalPrecision covers the rounding of IMAP's INTERNALDATE.
const arrivalPrecision = 2 * time.Second

// judgeSiblingCopy judges something that target lacks at the end although result
// exempts its sender. It is a violation if a sibling that has it was online with
// target for reachTimeout, after the last loss. findStoredTime returns forever for
// a sibling without it.
func (c *Checker) judgeSiblingCopy(target *device, result outcome, findStoredTime func(sibling *device) time.Duration) outcome {
	owner, start := target.owner, time.Duration(0)
	for _, loss := range target.losses {
		start = max(start, loss.end)
	}
	for _, own := range owner.relays {
		for _, loss := range c.faults.get(own).losses {
			start = max(start, loss.end)
		}
	}
	for _, sibling := range owner.devices {
		stored := findStoredTime(sibling)
		if result.isViolated || result.isUnjudged || sibling == target || stored == forever || sibling.findLoss(stored) != forever {
			continue
		}
		bounds := c.faults.appendBounds(sibling.appendBounds(target.appendBounds(nil)), owner.relays)
		bounds = sibling.appendListBounds(target.appendListBounds(bounds))
		for _, list := range owner.lists {
			bounds = append(bounds, list.published)
		}
		due := computeDeadline(max(start, stored), reachTimeout, bounds, func(at time.Duration) cause {
			if c.faults.jumps.contain(at) || !slices.ContainsFunc(sibling.findOwnList(at).relays, func(own relay) bool {
				return c.isConnected(sibling, own, at) && c.isConnected(target, own, at)
			}) {
				return causeDeviceOffline
			}
			return ""
		})
		if due.at != forever {
			result = outcome{isViolated: true, due: due.at}
		}
	}
	return result
}

// checkSiblingsHaveChat requires a sent message on all audited devices of its sender.
func (c *Checker) checkSiblingsHaveChat(sent *sentChat, message uint64) {
	for _, current := range sent.origin.owner.devices {
		if !current.isAudited() || current.isLost() {
			continue
		}
		c.summary.Promises.DevicesAgree.Checked++
		if found := current.chat[message]; found != nil && found.auditedCount > 0 {
			continue
		}
		result := outcome{isViolated: current == sent.origin && current.findLoss(sent.at) == forever}
		result = c.judgeSiblingCopy(current, result, func(sibling *device) time.Duration {
			if sibling == sent.origin {
				return sent.at
			}
			return sibling.findStoredTime(message)
		})
		if result.isViolated {
			c.reportViolation(&c.summary.Promises.DevicesAgree, "%v lacks the message that %v sent at %v", current, sent.origin, moment(sent.at))
		} else {
			c.summary.Exemptions["own_chat_missing_devices_not_online_together"]++
		}
	}
}

// checkOwnLists requires the user's newest published list on every audited device,
// unless the relays and the devices that had it are all lost.
func (c *Checker) checkOwnLists(owner *user) {
	expected := owner.findPublishedList(c.end)
	for _, current := range owner.devices {
		if len(owner.lists) == 1 || !current.isAudited() || current.isLost() {
			continue
		}
		c.summary.Promises.DevicesAgree.Checked++
		if current.audited.digest == expected.digest || current.audited.version > expected.version {
			continue
		}
		since := interval{expected.at, forever}
		switch {
		case c.hasLostRelay(slices.Concat(owner.relays, owner.recordRelays)):
		case current.isolation.contain(c.end):
			c.summary.Exemptions["own_list_missing_"+string(causeDeviceIsolated)]++
		case expected.origin.findLoss(expected.at) != forever && c.faults.hasAnyLoss(owner.recordRelays, since) && c.faults.hasAnyLoss(owner.relays, since):
			c.summary.Exemptions["own_list_missing_"+string(causeAllCopiesLost)]++
		default:
			c.reportViolation(&c.summary.Promises.DevicesAgree, "%v ends with version %d of its own list, but %v saved version %d at %v",
				current, current.audited.version, expected.origin, expected.version, moment(expected.at))
		}
	}
}

// checkStatus compares each reported count of reached contacts with the number of
// contacts who can have had the list. It needs all contacts on this host.
func (c *Checker) checkStatus(owner *user) {
	for _, current := range owner.devices {
		for _, event := range current.accountEvents {
			if event.Kind != history.StatusReported || len(owner.lists) == 1 {
				continue
			}
			limit, isKnown := c.countReachable(current, event)
			if !isKnown {
				continue
			}
			if c.summary.Promises.Status.Checked++; int(event.Count) > limit {
				c.reportViolation(&c.summary.Promises.Status, "%v reported at %v that version %d has reached %d contacts, but at most %d had it",
					current, moment(event.At), event.Version, event.Count, limit)
			}
		}
	}
}

func (c *Checker) countReachable(reporter *device, report history.Event) (count int, isKnown bool) {
	owner := reporter.owner
	owed := owner.findList(report.Version)
	for _, index := range c.plan.ListContacts(owner.index) {
		contact := c.users[index]
		if contact == nil || !contact.isLocal {
			return 0, false
		}
		eligibility, _ := c.plan.GetEligibility(owner.index, index)
		arrival, isExact := contact.findArrival(owner.index, owed.version)
		for _, current := range contact.devices {
			applied, _ := current.contacts[owner.index].findApplication(owed.version)
			arrival = min(arrival, applied)
		}
		// The history lacks a copy that a lost disk had, that no device was left to fetch, or
		// whose mailbox was retired before anyone read it.
		isUnobserved := contact.hasLostAllDevices() || arrival != forever && contact.hasRetiredMailbox(interval{-forever, contact.findFirstRead(owner.index, owed.version, arrival)}) ||
			slices.ContainsFunc(contact.relays, func(own relay) bool {
				return slices.ContainsFunc(c.faults.get(own).losses, func(loss dataLoss) bool { return loss.start <= report.At && owed.earliest < loss.end })
			})
		if eligibility != Ineligible && (arrival <= report.At+arrivalPrecision || !isExact || isUnobserved) {
			count++
		}
	}
	return count, true
}
