package account

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// DrainStart says that the relay of a removed address has confirmed its drain, or was mailed the order.
type DrainStart struct {
	// Version is that of the last list that the relay has confirmed, and EndsAt the end that it
	// has named. Both are 0 if the order has only gone by mail.
	Version uint32    `json:"version,omitempty"`
	EndsAt  Timestamp `json:"ends_at,omitempty"`
}

// IndexRemovals returns, for each removed address, the last change that has removed it, other than one
// that only hides the list from it. An address that a merge has pushed out of a full list gets the last change of the list.
func (s *State) IndexRemovals() map[address.Address]Change {
	known := map[address.Address]Change{}
	for _, change := range s.Changes {
		for _, added := range change.Added {
			delete(known, added.Address)
		}
		for _, owner := range change.Removed {
			if _, isRemoved := known[owner]; !isRemoved || !change.Unforwarded {
				known[owner] = change
			}
		}
	}
	removals := map[address.Address]Change{}
	for _, owner := range s.ListRemovedAddresses() {
		removal, found := known[owner]
		if !found {
			removal = s.GetLastListChange()
		}
		removals[owner] = removal
	}
	return removals
}

func formatDrainKey(owner address.Address, removal api.ID) string {
	return owner.String() + " " + string(removal)
}

// FindDrainStart returns what is known about the drain of owner that follows the change with the ID removal.
func (s *State) FindDrainStart(owner address.Address, removal api.ID) (start DrainStart, found bool) {
	start, found = s.DrainStarts[formatDrainKey(owner, removal)]
	return start, found
}

// PutDrainStart merges start into the state, and reports whether that changed it.
func (s *State) PutDrainStart(owner address.Address, removal api.ID, start DrainStart) bool {
	return s.mergeDrainStarts(map[string]DrainStart{formatDrainKey(owner, removal): start})
}

func (s *State) mergeDrainStarts(other map[string]DrainStart) (hasChanged bool) {
	for key, start := range other {
		known, found := s.DrainStarts[key]
		if merged := (DrainStart{max(known.Version, start.Version), max(known.EndsAt, start.EndsAt)}); !found || merged != known {
			if s.DrainStarts == nil {
				s.DrainStarts = map[string]DrainStart{}
			}
			s.DrainStarts[key], hasChanged = merged, true
		}
	}
	return hasChanged
}
