package check

import (
	"slices"

	"example.org/vostok/internal/sim/history"
)

// checkBlocks reports an update that arrived over toleratedOutage after its recipient was
// blocked. It judges only a block that no fault can have kept from the holders, and only
// a copy that no fault or drain can have delayed.
func (c *Checker) checkBlocks(mover, recipient *user, updates []update) {
	if len(recipient.lists) > 1 || slices.ContainsFunc(mover.contactEvents, func(event history.Event) bool {
		return event.Peer == recipient.index && event.Kind == history.ContactUnblocked
	}) {
		return
	}
	for _, event := range mover.contactEvents {
		handover := interval{event.At, event.At + toleratedOutage}
		if event.Kind != history.ContactBlocked || event.Peer != recipient.index || !c.getDevice(event).online.cover(interval{event.At + arrivalPrecision, handover.end}) {
			continue
		}
		for _, current := range updates {
			period := interval{min(event.At, mover.findList(current.version).earliest) - toleratedOutage, current.arrival}
			if current.arrival > handover.end && !c.faults.isDisturbed(slices.Concat(mover.relays, mover.recordRelays, recipient.relays), period) &&
				!slices.ContainsFunc(mover.devices, func(own *device) bool { return own.isDisturbed(period) }) {
				c.reportViolation(&c.summary.Promises.Privacy, "%v got an update at %v from %v, who had blocked them at %v", recipient, moment(current.arrival), mover, moment(event.At))
			}
		}
	}
}

// isDisturbed reports whether the device was cut off from any relay, or lost data, in period.
func (d *device) isDisturbed(period interval) bool {
	for _, outages := range d.outages {
		if outages.overlap(period) {
			return true
		}
	}
	return slices.ContainsFunc(d.losses, func(loss dataLoss) bool { return period.start <= loss.end && loss.end <= period.end })
}
