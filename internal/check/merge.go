package check

import (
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
	// The audit, which follows the deadline, runs the devices without a fault.
	end := lastChange + c.options.ReachDeadline
	for _, first := range owner.mover.saves {
		for _, second := range owner.mover.saves {
			if owner.mover.isSavedWithout(second, first) && c.wereSeparated(owner, owner.mover.makeWriter(first), owner.mover.makeWriter(second), end) {
				return true
			}
		}
	}
	return false
}

// makeWriter returns the device of save, since it first recorded that version. A
// restarted device repeats the event.
func (m *mover) makeWriter(save history.Event) recordWriter {
	writer := recordWriter{device: save.Device, since: save.At}
	for _, other := range m.saves {
		if other.Device == save.Device && other.Version == save.Version {
			writer.since = min(writer.since, other.At)
		}
	}
	return writer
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
