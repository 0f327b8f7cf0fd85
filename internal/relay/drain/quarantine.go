package drain

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// maxSentQuarantinedUIDs bounds the row of a drain. Further slices are forwarded again when they return.
const maxSentQuarantinedUIDs = 64

// NoteQuarantinedSlice implements mailbox.Forwarder. A target drops repeated chat by its content, but has
// no key of a slice that was forwarded on arrival, so the drain must remember that.
func (s *Service) NoteQuarantinedSlice(tx *store.Tx, owner address.Address, uid uint32) error {
	return s.modifyState(tx, owner, func(current *state) error {
		for index := range current.targets {
			if entry := &current.targets[index]; !entry.isInBacklog(uid) && len(entry.sentQuarantinedUIDs) < maxSentQuarantinedUIDs {
				entry.sentQuarantinedUIDs = append(entry.sentQuarantinedUIDs, uid)
			}
		}
		return nil
	})
}

// ForwardReleasedMail implements mailbox.Forwarder. A retry of refused slices forgets sentQuarantinedUIDs
// if it starts before the release, and otherwise finds the slice under uid.
func (s *Service) ForwardReleasedMail(tx *store.Tx, owner address.Address, formerUID, uid uint32) error {
	return s.modifyState(tx, owner, func(current *state) error {
		for index := range current.targets {
			entry := &current.targets[index]
			if sentIndex := slices.Index(entry.sentQuarantinedUIDs, formerUID); sentIndex >= 0 {
				entry.sentQuarantinedUIDs = slices.Delete(entry.sentQuarantinedUIDs, sentIndex, sentIndex+1)
			} else {
				entry.postponeFrom(uid)
			}
		}
		s.scheduleBacklog(tx, current)
		return nil
	})
}
