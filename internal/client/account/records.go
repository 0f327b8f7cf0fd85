package account

import (
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// RecordRelayCount is the number of record relays that an account aims for.
const RecordRelayCount = 3

func validateRecordRelays(domains []string) error {
	if len(domains) > RecordRelayCount {
		return fmt.Errorf("a change names %d record relays, the limit is %d", len(domains), RecordRelayCount)
	}
	for _, domain := range domains {
		if parsed, err := address.ParseDomain(domain); err != nil || parsed != domain {
			return fmt.Errorf("record relay %q is not a normalized domain", domain)
		}
	}
	return nil
}

// ListRecordRelays returns the domains that keep the account's records whatever
// its addresses are. The caller must not modify the result.
func (s *State) ListRecordRelays() []string {
	for _, change := range slices.Backward(s.Changes) {
		if len(change.RecordRelays) > 0 {
			return change.RecordRelays
		}
	}
	return nil
}

// ReplaceRecordRelays appends a change that raises the version but needs no
// announcement.
func (s *State) ReplaceRecordRelays(id api.ID, changeTime Timestamp, domains []string) error {
	change := Change{ID: id, Sequence: len(s.Changes), Time: changeTime, RecordRelays: domains, KnownListChanges: s.countListChanges()}
	switch {
	case len(domains) == 0:
		return errors.New("the change names no record relay")
	case len(s.Changes) >= MaxChanges/2:
		// The rest is left for changes that the user asks for.
		return errTooManyChanges
	}
	if err := change.validate(); err != nil {
		return err
	}
	s.Merge(&State{Changes: []Change{change}})
	return nil
}

// LocatorEpoch identifies the current locator record. It is empty until a
// change retires the first one.
func (s *State) LocatorEpoch() string {
	for _, change := range slices.Backward(s.Changes) {
		if change.RetiresLocator {
			return string(change.ID)
		}
	}
	return ""
}

// HasSiblings reports whether a second device was ever linked. Without one, the
// account record has no reader and is not written.
func (s *State) HasSiblings() bool { return len(s.Devices) > 1 }
