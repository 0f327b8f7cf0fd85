package check

import (
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// isFinalList reports whether a contact who has this list is up to date. A list
// that was merged in the audit may or may not arrive before the contact's audit.
func (m *mover) isFinalList(version uint32, digest uint64) bool {
	return digest == m.finalList || m.unmergedVersion != 0 && version > m.unmergedVersion
}

// isMergedInAudit reports whether faults kept the devices of an offline mover
// from merging concurrent changes during the run, and they announced the merged
// list afterwards. version is the newest that a device saved, and lastChange the
// time of the last request or save.
func (c *Checker) isMergedInAudit(owner *user, version uint32, lastChange time.Duration) bool {
	if owner.hasOnlineDevice() {
		return false
	}
	announced := forever
	for _, set := range owner.mover.announcements {
		if set.isSent() && !set.isRedirection && set.version > version {
			announced = min(announced, set.offered)
		}
	}
	if announced == forever || announced <= lastChange+c.options.ReachDeadline {
		return false
	}
	// A device reaches the account record through the user's own relays. Faults
	// elsewhere do not count: one of three record relays is enough.
	relays := c.plan.ListRelays(owner.index)
	faults := slices.DeleteFunc(slices.Clone(c.faults), func(candidate fault) bool {
		return candidate.Flags&history.Outage == 0 || candidate.Flags&(history.Permanent|history.SkipsTime) != 0 ||
			!slices.ContainsFunc(relays, func(domain string) bool { return history.Digest(domain) == candidate.Mailbox }) &&
				!slices.ContainsFunc(owner.mover.saves, func(save history.Event) bool { return c.touchesDevice(candidate, owner.index, save.Device) })
	})
	if slices.ContainsFunc(owner.devices, func(current *device) bool {
		return canReachRelay(current, faults, interval{lastChange, forever})
	}) {
		return false
	}
	for _, first := range owner.mover.saves {
		for _, second := range owner.mover.saves {
			if owner.mover.isSavedWithout(second, first) && (hasFaultDuring(faults, interval{first.At, first.At + recoveryTime}) ||
				hasFaultDuring(faults, interval{second.At, second.At + recoveryTime})) {
				return true
			}
		}
	}
	return false
}

// isSavedWithout reports whether the device of second requested it without
// knowing of first, which a sibling saved earlier.
func (m *mover) isSavedWithout(second, first history.Event) bool {
	request := m.findRequest(second)
	return first.Device != second.Device && first.At <= second.At && request.Version != 0 && request.Version < first.Version
}

// findRequest returns the last request of the same device before save, or an
// event without a version.
func (m *mover) findRequest(save history.Event) history.Event {
	last := history.Event{At: -forever}
	for _, request := range m.requests {
		if request.Device == save.Device && request.At <= save.At && request.At >= last.At {
			last = request
		}
	}
	return last
}
