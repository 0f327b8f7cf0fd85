package move

import "example.org/vostok/internal/client/profile"

// ChangeProposed is the event for a change of the relay list that the device is about to publish
// and save. It precedes the change, so a crash cannot lose it, and the change may never take effect.
type ChangeProposed struct {
	Addresses []profile.Address
	Version   uint32
	// Replaced is the removed address if the change is an automatic move, and otherwise empty.
	Replaced profile.Address
}

// IsEvent marks the type as an Event.
func (ChangeProposed) IsEvent() {}
