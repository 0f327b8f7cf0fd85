package check

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// relay is the digest of a domain.
type relay = uint64

// dataLoss destroyed, at its end, what a disk had stored since its start.
type dataLoss struct {
	interval
	isPermanent bool
}

type relayFaults struct {
	// outages affect all traffic, and outboundOutages the connections that the relay opens.
	outages, outboundOutages intervals
	partitions               map[relay]intervals
	losses                   []dataLoss
	clockSteps               []time.Duration
	// nodeOutages has the faults of single nodes. Only two at once are an outage.
	nodeOutages map[uint32]intervals
	// nodeRestarts has the times at which single nodes start again.
	nodeRestarts map[uint32][]time.Duration
}

type faultIndex struct {
	relays    map[relay]*relayFaults
	processes map[uint32][]history.Event
	jumps     intervals
}

func newFaultIndex() faultIndex {
	return faultIndex{relays: map[relay]*relayFaults{}, processes: map[uint32][]history.Event{}}
}

// get returns faults that the caller must not modify.
func (f *faultIndex) get(target relay) *relayFaults {
	if found := f.relays[target]; found != nil {
		return found
	}
	return &relayFaults{}
}

func (f *faultIndex) edit(target relay) *relayFaults {
	f.relays[target] = f.get(target)
	return f.relays[target]
}

func (c *Checker) addFault(event history.Event) {
	period := interval{event.Reference, event.At}
	switch flags := event.Flags; {
	case flags&history.SkipsTime != 0:
		c.faults.jumps = append(c.faults.jumps, period)
	case flags&history.Permanent != 0:
		target := c.faults.edit(event.Mailbox)
		target.outages = append(target.outages, interval{event.Reference, forever})
		target.losses = append(target.losses, dataLoss{interval{-forever, event.Reference}, true})
	case flags&history.LosesData != 0:
		target := c.faults.edit(event.Mailbox)
		target.losses = append(target.losses, dataLoss{interval: period})
	case flags&history.StepsClock != 0 && event.Mailbox != 0:
		target := c.faults.edit(event.Mailbox)
		target.clockSteps = append(target.clockSteps, event.Reference, event.At)
	case flags&history.Outage == 0:
	case flags&history.OnClient != 0:
		c.faults.processes[event.Peer] = append(c.faults.processes[event.Peer], event)
	case flags&history.OnDevice != 0:
		target := c.getDevice(event)
		setEntry(&target.outages, event.List, append(target.outages[event.List], period))
	case flags&history.OutboundOnly != 0:
		target := c.faults.edit(event.Mailbox)
		target.outboundOutages = append(target.outboundOutages, period)
	case flags&history.OnRegion != 0:
		for inside, region := range c.options.Regions {
			for outside, other := range c.options.Regions {
				if region == int(event.Count) && other != region {
					c.faults.addPartition(inside, outside, period)
				}
			}
		}
	case event.List != 0:
		c.faults.addPartition(event.Mailbox, event.List, period)
	case event.Count != 0:
		target := c.faults.edit(event.Mailbox)
		setEntry(&target.nodeOutages, event.Count, append(target.nodeOutages[event.Count], period))
		if flags&history.Restarts != 0 {
			setEntry(&target.nodeRestarts, event.Count, append(target.nodeRestarts[event.Count], event.At))
		}
	default:
		target := c.faults.edit(event.Mailbox)
		target.outages = append(target.outages, period)
	}
}

func (f *faultIndex) addPartition(first, second relay, period interval) {
	for _, pair := range [][2]relay{{first, second}, {second, first}} {
		target := f.edit(pair[0])
		setEntry(&target.partitions, pair[1], append(target.partitions[pair[1]], period))
	}
}

func (f *faultIndex) combineNodeOutages() {
	for _, target := range f.relays {
		target.outages = slices.Concat(target.outages, findOverlaps(slices.Collect(maps.Values(target.nodeOutages))), target.listRecoveryOutages()).merge()
	}
}

// listRecoveryOutages returns when a node that has started waits for a peer that is down.
// It votes only after both peers have answered, so the third node has no majority.
func (r *relayFaults) listRecoveryOutages() (outages intervals) {
	for node, restarts := range r.nodeRestarts {
		for peer, peerOutages := range r.nodeOutages {
			for _, outage := range peerOutages.merge() {
				for _, at := range restarts {
					if peer != node && outage.start <= at && at < outage.end {
						outages = append(outages, interval{at, outage.end})
					}
				}
			}
		}
	}
	return outages
}

func (f *faultIndex) isUp(target relay, at time.Duration) bool {
	return !f.get(target).outages.contain(at)
}

// listLinkOutages returns when source cannot pass mail to destination.
func (f *faultIndex) listLinkOutages(source, destination relay) intervals {
	from, to := f.get(source), f.get(destination)
	if source == destination {
		return from.outages
	}
	// The destination connects back to verify a new link.
	return slices.Concat(from.outages, from.outboundOutages, from.partitions[destination], to.outages, to.outboundOutages)
}

func (f *faultIndex) isLinked(source, destination relay, at time.Duration) bool {
	return !f.listLinkOutages(source, destination).contain(at)
}

// hasLoss reports whether target lost, by the end of period, data that it may have stored in period.
func (f *faultIndex) hasLoss(target relay, period interval) bool {
	return slices.ContainsFunc(f.get(target).losses, func(loss dataLoss) bool { return period.start < loss.end && loss.end <= period.end })
}

// losesMail reports whether target loses, by horizon, what it stores at the given time.
func (f *faultIndex) losesMail(target relay, stored, horizon time.Duration) bool {
	return slices.ContainsFunc(f.get(target).losses, func(loss dataLoss) bool { return loss.start <= stored && stored < loss.end && loss.end <= horizon })
}

func (f *faultIndex) hasAnyLoss(targets []relay, period interval) bool {
	return slices.ContainsFunc(targets, func(target relay) bool { return f.hasLoss(target, period) })
}

// isDisturbed reports whether any fault hit one of targets in period, even one
// that the relay should survive.
func (f *faultIndex) isDisturbed(targets []relay, period interval) bool {
	return slices.ContainsFunc(targets, func(target relay) bool {
		found := f.relays[target]
		if found == nil {
			return false
		}
		all := slices.Concat(found.outages, found.outboundOutages, slices.Concat(slices.Collect(maps.Values(found.nodeOutages))...))
		for _, peer := range targets {
			all = append(all, found.partitions[peer]...)
		}
		return all.overlap(period) || f.hasLoss(target, period)
	})
}

// appendBounds appends the times at which a fault of one of targets begins or ends.
func (f *faultIndex) appendBounds(times []time.Duration, targets []relay) []time.Duration {
	for _, target := range targets {
		found := f.get(target)
		times = found.outboundOutages.appendBounds(found.outages.appendBounds(times))
		for _, peer := range targets {
			times = found.partitions[peer].appendBounds(times)
		}
		for _, loss := range found.losses {
			times = append(times, loss.start, loss.end)
		}
	}
	return f.jumps.appendBounds(times)
}

// maxRestartSkew is how much later than the restart of a device the end of the
// fault that caused it may be recorded.
const maxRestartSkew = 10 * time.Second

// listProcessFaults returns the faults of a local device's client process, as faults of the
// device. One that restarts the process lasts until the device runs again.
func (c *Checker) listProcessFaults(target *device) (faults []history.Event) {
	if len(c.faults.processes) == 0 {
		return nil
	}
	for _, event := range c.faults.processes[c.plan.FindProcess(target.owner.index, target.index)] {
		index := slices.IndexFunc(target.restarts, func(at time.Duration) bool { return at >= max(event.Reference, event.At-maxRestartSkew) })
		if event.Flags&history.Restarts != 0 && index >= 0 && target.online.cover(interval{event.At, target.restarts[index]}) {
			event.At = max(event.At, target.restarts[index])
		}
		event.Flags, event.User, event.Device, event.Peer = history.Outage|history.OnDevice, target.owner.index, target.index, 0
		faults = append(faults, event)
	}
	return faults
}
