package account

import (
	"slices"
	"strings"

	"example.org/vostok/internal/address"
)

// AutomaticIDPrefix starts the ID of a change that no user has requested. All devices derive the same
// ID for it, so two such changes can differ in nothing but their time.
const AutomaticIDPrefix = "auto-"

// IsAutomatic reports whether the change is an automatic move, which removes exactly one address.
func (c Change) IsAutomatic() bool {
	return strings.HasPrefix(string(c.ID), AutomaticIDPrefix) && len(c.Removed) == 1
}

// Switch is a setting of the account that is on by default. The greater revision wins, and off wins a tie.
type Switch struct {
	Revision int64 `json:"revision"`
	IsOff    bool  `json:"is_off,omitempty"`
}

// Set overrides every edit that s has merged, and concurrent ones from before now.
func (s *Switch) Set(isOn bool, now Timestamp) {
	*s = Switch{Revision: max(s.Revision+1, int64(now)), IsOff: !isOn}
}

func (s *Switch) merge(other Switch) (hasChanged bool) {
	if hasChanged = other.Revision > s.Revision || other.Revision == s.Revision && other.IsOff && !s.IsOff; hasChanged {
		*s = other
	}
	return hasChanged
}

// HasLeft reports whether the account had an address on the relay at domain, and has none now.
// That includes every relay from which the list is hidden.
func (s *State) HasLeft(domain string) bool {
	isOnRelay := func(mailbox address.Address) bool { return mailbox.Domain() == domain }
	return slices.ContainsFunc(s.ListRemovedAddresses(), isOnRelay) && !slices.ContainsFunc(s.ListAddresses(), isOnRelay)
}
