package check

import (
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// reactionTime is how long before a release a device must have written a copy of
// the account record for the checker to expect an amendment or a cancellation.
const reactionTime = time.Minute

// recordWriter is a device that has had something to tell its siblings since a time.
type recordWriter struct {
	device uint32
	since  time.Duration
}

// wereSeparated reports whether faults kept two devices from meeting in any copy
// of the account record before end. A write is a compare-and-swap, so of two
// devices that write one copy, the later one knows what the earlier one does.
func (c *Checker) wereSeparated(owner *user, left, right recordWriter, end time.Duration) bool {
	leftDevice, rightDevice := owner.findDevice(left.device), owner.findDevice(right.device)
	if leftDevice == nil || rightDevice == nil || leftDevice == rightDevice {
		return false
	}
	leftHosts, rightHosts := leftDevice.listRecordHosts(end), rightDevice.listRecordHosts(end)
	// Only a relay that one device has added can be unknown to the other.
	hosts := slices.DeleteFunc(slices.Concat(leftHosts, rightHosts), func(host uint64) bool {
		isOwnRelay := slices.ContainsFunc(c.plan.ListRelays(owner.index), func(domain string) bool { return history.Digest(domain) == host })
		return isOwnRelay && (!slices.Contains(leftHosts, host) || !slices.Contains(rightHosts, host))
	})
	return len(hosts) > 0 && !slices.ContainsFunc(hosts, func(host uint64) bool {
		return c.hasReadWrite(leftDevice, rightDevice, host, interval{right.since, end}) ||
			c.hasReadWrite(rightDevice, leftDevice, host, interval{left.since, end}) ||
			!c.wasCutOffFromCopy(owner, leftDevice, host, interval{left.since, end}) &&
				!c.wasCutOffFromCopy(owner, rightDevice, host, interval{right.since, end})
	})
}

// listRecordHosts returns the relays whose copy the device tried to write before end.
func (d *device) listRecordHosts(end time.Duration) (hosts []uint64) {
	for _, write := range d.recordWrites {
		if write.Reference <= end && !slices.Contains(hosts, write.Mailbox) {
			hosts = append(hosts, write.Mailbox)
		}
	}
	return hosts
}

// hasReadWrite reports whether host returned its copy to reader, at least
// reactionTime before the end of period, while it had a write that writer sent
// during period.
func (c *Checker) hasReadWrite(reader, writer *device, host uint64, period interval) bool {
	return slices.ContainsFunc(writer.recordWrites, func(write history.Event) bool {
		if write.Kind != history.RecordWritten || write.Mailbox != host || write.Reference < period.start {
			return false
		}
		return slices.ContainsFunc(reader.recordWrites, func(read history.Event) bool {
			return read.Kind == history.RecordConflicted && read.Mailbox == host && read.Reference >= write.At &&
				read.At <= period.end-reactionTime && !c.isWriteLost(write, read.Reference)
		})
	})
}

// isWriteLost reports whether an old disk undid a confirmed write no later than end.
func (c *Checker) isWriteLost(write history.Event, end time.Duration) bool {
	return slices.ContainsFunc(c.losses, func(loss fault) bool {
		return loss.Mailbox == write.Mailbox && loss.Flags&history.Permanent == 0 && loss.Reference <= write.At && write.At <= loss.At && loss.At <= end
	})
}

// wasCutOffFromCopy reports whether faults kept a device from writing the copy on
// host during period. A write must have failed during a fault on its path: the
// device's process, the relay that forwarded it, or host. The device must have had
// no recoveryTime without such a fault. A write that host then lost also counts.
func (c *Checker) wasCutOffFromCopy(owner *user, writer *device, host uint64, period interval) bool {
	var obstacles []fault
	isLost := false
	for _, write := range writer.recordWrites {
		if write.Mailbox != host || write.Reference < period.start || write.Reference > period.end {
			continue
		}
		switch {
		case write.Kind == history.RecordFailed:
			obstacles = append(obstacles, c.listPathFaults(owner, write)...)
		case write.At > period.end-reactionTime:
		case write.Kind == history.RecordConflicted:
			// The copy is reachable, so only a later failure explains a missing write.
			obstacles = nil
		case c.isWriteLost(write, period.end):
			isLost = true
		default:
			return false
		}
	}
	return isLost || len(obstacles) > 0 && !canReachRelay(writer, obstacles, period)
}

// listPathFaults returns the faults that were in force on the path of a failed
// write. The removal of host lasts forever. That of the forwarding relay ends
// with the request, because the device has to use another one.
func (c *Checker) listPathFaults(owner *user, write history.Event) (faults []fault) {
	for _, candidate := range c.faults {
		isOnPath := candidate.Mailbox == write.Mailbox || candidate.Mailbox == write.List || c.touchesDevice(candidate, owner.index, write.Device)
		switch {
		case !isOnPath || candidate.Flags&history.Outage == 0 || candidate.Reference > write.At:
			continue
		case candidate.Flags&history.Permanent != 0 && candidate.Mailbox == write.Mailbox:
			candidate.At = forever - recoveryTime - 1
		case candidate.Flags&history.Permanent != 0:
			candidate.Reference, candidate.At = write.Reference, write.At
		}
		if candidate.At >= write.Reference {
			faults = append(faults, candidate)
		}
	}
	return faults
}
