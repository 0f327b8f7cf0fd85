package account

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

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

// maxLocatorHosts bounds the writes of an account whose record relays keep changing.
const maxLocatorHosts = 9

// ListLocatorHosts returns the record relays, and then the former ones, newest first. A
// contact who has missed an update still looks there. Those from before a change that
// hides the list are left out, because it may be hidden from one of them.
func (s *State) ListLocatorHosts() []string {
	hosts := slices.Clone(s.ListRecordRelays())
	for _, change := range slices.Backward(s.Changes) {
		for _, host := range change.RecordRelays {
			if len(hosts) < maxLocatorHosts && !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
		if change.Hides() {
			break
		}
	}
	return hosts
}

// HasLease reports whether the account's holders coordinate through records. An account
// that drops one of three record relays keeps the lease, because holders of its earlier
// versions use it. One that never had three must not depend on both of two.
func (s *State) HasLease() bool {
	return len(s.ListRecordRelays()) >= api.LeaseQuorum &&
		slices.ContainsFunc(s.Changes, func(change Change) bool { return len(change.RecordRelays) == api.LeaseRelayCount })
}

// HadIndependentRecordRelay reports whether the account was created with a record relay on which
// it had no address. Every device knows that one, however long it has been offline.
func (s *State) HadIndependentRecordRelay() bool {
	return slices.ContainsFunc(s.Changes[0].RecordRelays, func(host string) bool {
		return !slices.ContainsFunc(s.Changes[0].Added, func(login api.Credentials) bool { return login.Address.Domain() == host })
	})
}

// CanReplaceRecordRelays is false once the remaining changes are reserved for
// those that the user asks for.
func (s *State) CanReplaceRecordRelays() bool { return len(s.Changes) < MaxChanges/2 }

// ReplaceRecordRelays appends a change that raises the version but needs no
// announcement.
func (s *State) ReplaceRecordRelays(id api.ID, changeTime Timestamp, domains []string) error {
	change := Change{ID: id, Sequence: len(s.Changes), Time: changeTime, RecordRelays: domains, KnownListChanges: s.countListChanges()}
	switch {
	case len(domains) == 0:
		return errors.New("the change names no record relay")
	case !s.CanReplaceRecordRelays():
		return errTooManyChanges
	}
	if err := change.validate(); err != nil {
		return err
	}
	s.Merge(&State{Changes: []Change{change}})
	return nil
}

// GetLocatorRotationID identifies the current locator record. It is empty until a
// change retires the first one.
func (s *State) GetLocatorRotationID() string {
	for _, change := range slices.Backward(s.Changes) {
		if change.RetiresLocator {
			return string(change.ID)
		}
	}
	return ""
}

// IsListHiddenFromWriter reports whether the locator was retired, and someone who writes to
// recipients names no address that only the current locator has named.
func (s *State) IsListHiddenFromWriter(recipients []address.Address) bool {
	return s.GetLocatorRotationID() != "" && !slices.ContainsFunc(recipients, func(mailbox address.Address) bool {
		return !s.predatesChange(mailbox, func(change Change) bool { return change.RetiresLocator })
	})
}

// HasSiblings reports whether a second device was ever linked.
func (s *State) HasSiblings() bool { return len(s.Devices) > 1 }

// HasLinkedSiblings reports whether a device other than own is linked now, or has a link file that is not yet imported.
func (s *State) HasLinkedSiblings(own api.ID) bool {
	return slices.ContainsFunc(s.ListLinkedDevices(), func(id api.ID) bool { return id != own })
}

// MarshalCompressed returns the content of the account record: the output of
// Marshal, compressed with DEFLATE so that MaxChanges changes fit. If that exceeds a record, it
// leaves out Release, whose loss costs at most repeated updates, and DrainStarts, whose loss costs requests.
func (s *State) MarshalCompressed() ([]byte, error) {
	compressed, err := s.compress()
	if err != nil || len(compressed) <= record.MaxPlaintextSize {
		return compressed, err
	}
	reduced := s.Clone()
	reduced.Release, reduced.DrainStarts = Release{}, nil
	return reduced.compress()
}

func (s *State) compress() ([]byte, error) {
	encoded, err := s.Marshal()
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestSpeed)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(encoded)
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	return compressed.Bytes(), nil
}

// ParseCompressed reverses [State.MarshalCompressed].
func ParseCompressed(data []byte) (*State, error) {
	const maxSize = 4 << 20
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data)), maxSize))
	if err != nil {
		return nil, fmt.Errorf("decompress account state: %w", err)
	}
	return Parse(encoded)
}
