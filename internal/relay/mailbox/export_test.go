package mailbox

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// DropIndexedRows ends the grace period for the readers of earlier states.
func (s *Service) DropIndexedRows() { s.journal.dropIndexed() }

// IsJournalEmpty reports whether all slices are in runs.
func (s *Service) IsJournalEmpty() bool {
	bounds := s.journal.getBounds()
	return bounds.first == bounds.next
}

// MeasureJournal returns the memory that the journal takes.
func (s *Service) MeasureJournal() int {
	return s.journal.measure()
}

// CreateIDFilter makes the next query create the filter of IDs, as many queries would.
func (s *Service) CreateIDFilter() { s.idFilters.countLookups(s.idFilters.maxWordCount) }

// ListUIDsByID returns the UIDs of the messages in which a query finds id, in ascending order.
func (s *Service) ListUIDsByID(reader store.Reader, owner address.Address, id api.DeliveryID) (uids []uint32, err error) {
	current, err := s.openHeader(reader, owner)
	if err != nil {
		return nil, err
	}
	err = s.scanMessagesByID(reader, current, []api.DeliveryID{id}, func(message *Message) (bool, error) {
		if message.hasDeliveryID(id) {
			uids = append(uids, message.UID)
		}
		return true, nil
	})
	slices.Sort(uids)
	return uids, err
}
