package records

import (
	"example.org/vostok/internal/client/announce"
)

// AnnouncementChanged is the event for the newest change of the relay list
// reaching another state.
type AnnouncementChanged struct {
	Version uint32
	State   ChangeState
	// IsFromOtherDevice means that the profile has just adopted other addresses, from a
	// change that no process has saved in this profile. An automatic move causes AddressReplaced instead.
	IsFromOtherDevice bool
}

// IsEvent marks the type as an Event.
func (AnnouncementChanged) IsEvent() {}

// ChangeState says how far the newest change of the relay list has come.
type ChangeState string

// The states of a change, in order.
const (
	// ChangeStateUnchanged means that the relay list never changed.
	ChangeStateUnchanged = ChangeState(announce.StageUnchanged)
	// ChangeStateSaved means that the change is durable on this device. Sync
	// or Run hands it to a relay.
	ChangeStateSaved = ChangeState(announce.StageSaved)
	// ChangeStateQueued means that a relay has the updates and will deliver
	// them. The device may go offline.
	ChangeStateQueued = ChangeState(announce.StageQueued)
	// ChangeStateReleased means that the relay is delivering the updates.
	ChangeStateReleased = ChangeState(announce.StageReleased)
	// ChangeStateServed means that every contact whose relay is reachable has
	// its update. The relay keeps trying the others.
	ChangeStateServed = ChangeState(announce.StageServed)
)
