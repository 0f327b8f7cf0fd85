package mailbox

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// OpenServiceMailbox gives owner, a reserved address, a mailbox without an account.
// The caller reads it with Scan and empties it with DeleteThrough. Call it at most
// once, before the first delivery.
func (s *Service) OpenServiceMailbox(owner address.Address, notify func(Change)) {
	s.serviceAddress = owner
	s.Watch(owner, notify)
}

// DeleteThrough deletes owner's messages up to and including lastUID, and at most 1,024.
func (s *Service) DeleteThrough(tx *store.Tx, owner address.Address, lastUID uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err == nil {
		_, err = s.deleteThrough(tx, current, lastUID)
	}
	return err
}
