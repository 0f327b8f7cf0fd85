package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// This file models the standby copy: with modelSettings.hasStandby, a device
// also uploads each announcement to another of the user's relays, which
// releases it at the failover time unless the outbox relay has cancelled it.

func formatStandbyID(id api.ID) api.ID { return id + "-standby" }

func (d *modelDevice) updateStandby(primary Step, status api.AnnouncementStatus) {
	w := d.world
	if !w.settings.hasStandby {
		return
	}
	id := formatStandbyID(primary.Announcement.ID)
	standby := w.history.standbys[id]
	for _, mailbox := range d.account.ListMailboxes() {
		relay := w.findRelay(mailbox.Address.Domain())
		if standby == nil && relay.domain != primary.Login.Address.Domain() && d.canReach(relay) {
			standby = relay
			w.history.standbys[id] = relay
		}
	}
	if standby == nil {
		return
	}
	d.exchange(standby, func() {
		step := primary
		step.Announcement.ID, step.Version, step.ReleaseAfter = id, status.Version, nil
		switch state := standby.announcements[id]; {
		case primary.Action == ActionCancel:
			if status.State != api.StateCancelled {
				return
			}
		case state.Exists():
			step.Action, step.IfRevision = ActionAmend, state.Revision
		default:
			step.Action, step.ReleaseDeadline = ActionUpload, max(primary.ReleaseDeadline, status.ReleaseIn)+api.Duration(DefaultFailoverGrace)
			step.ReleaseAfter = &step.ReleaseDeadline
			w.history.uploadCount++
		}
		standby.handle(step, d.recipientsDigest)
	}, func(bool) {})
}

// cancelStandby is the message from an outbox relay that has served id.
func (w *world) cancelStandby(primary *modelRelay, id api.ID) {
	standby := w.history.standbys[formatStandbyID(id)]
	if standby == nil {
		return
	}
	for _, relay := range []*modelRelay{primary, standby} {
		if !relay.isUp() {
			w.schedule(relay.outage.end-w.elapsed+time.Second, func() { w.cancelStandby(primary, id) })
			return
		}
	}
	standby.store(formatStandbyID(id), standby.announcements[formatStandbyID(id)].Cancel(w.truth.Version(), w.now()))
}

// isOutboxGone reports whether a relay that is gone for good held an announcement.
func (w *world) isOutboxGone() bool {
	return slices.ContainsFunc(w.relays, func(relay *modelRelay) bool {
		return relay.outage.end == never && slices.ContainsFunc(w.history.offers, func(o offer) bool { return relay.announcements[o.id].Exists() })
	})
}

// hasLiveAddress reports whether an update could tell the contacts anything of use.
func (w *world) hasLiveAddress() bool {
	return slices.ContainsFunc(w.truth.ListAddresses(), func(mailbox address.Address) bool {
		return w.findRelay(mailbox.Domain()).outage.end < never
	})
}
