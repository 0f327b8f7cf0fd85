package mailbox

import (
	"context"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// maxPendingFetches bounds the calls of RecordFetch that wait for their commit.
const maxPendingFetches = 1024

// fetchRecord lists messages that a client has received whole.
type fetchRecord struct {
	owner address.Address
	uids  []uint32
}

// IsUnfetchedChat reports whether the message is chat that no IMAP client is known to
// have. In a mailbox with linked devices, their cursors decide instead.
func (m Message) IsUnfetchedChat() bool {
	return m.Class == envelope.Chat && !m.isFetched && !m.isAcknowledged()
}

// NeedsFetchRecord reports whether RecordFetch would change anything in a mailbox without linked devices.
func (m Message) NeedsFetchRecord() bool {
	return m.IsUnfetchedChat() || !m.isFetched && !m.DeliveryID.IsZero()
}

// acknowledgingFlags show that a client needs no copy of a message.
const acknowledgingFlags = FlagSeen | FlagDeleted

// isAcknowledged reports whether a client has set a flag that shows that it needs no copy.
func (m *Message) isAcknowledged() bool {
	return m.Flags&FlagDeleted != 0 || m.Flags&FlagSeen != 0 && (!m.isSeenUnconfirmed || m.isFetched)
}

// scanUnacknowledged visits the chat and the updates that a linked device lacks or, without one,
// that no client has marked as seen or deleted.
func (s *Service) scanUnacknowledged(reader store.Reader, current *state, visit func(*Message) error) error {
	return s.scanMessages(reader, current.handle, current.getFetchedUID()+1, func(message *Message) (bool, error) {
		if message.Class == envelope.Chat && message.From == "" || len(current.devices) == 0 && message.isAcknowledged() {
			return true, nil
		}
		return true, visit(message)
	})
}

// getFetchedUID returns the UID up to which every linked device has the mail, or 0 if there is none.
func (current *state) getFetchedUID() uint32 {
	if len(current.devices) == 0 {
		return 0
	}
	return current.getLowestDeviceCursor()
}

// RecordFetch notes that a client has received the messages uids of owner. It takes over
// uids, and never waits, so a fetch needs no write. A note that is lost leaves the
// messages unfetched.
func (s *Service) RecordFetch(owner address.Address, uids []uint32) {
	select {
	case s.fetches <- fetchRecord{owner, uids}:
	default:
	}
}

// runFetchRecorder stores the notes of RecordFetch until ctx ends.
func (s *Service) runFetchRecorder(ctx context.Context) {
	for {
		select {
		case first := <-s.fetches:
			records := []fetchRecord{first}
			for uidCount := len(first.uids); len(s.fetches) > 0 && uidCount < maxDeletions; uidCount += len(records[len(records)-1].uids) {
				records = append(records, <-s.fetches)
			}
			s.logError(ctx, "cannot record fetched mail", s.saveFetches(ctx, records))
		case <-ctx.Done():
			return
		}
	}
}

// saveFetches spares the mailboxes with linked devices the write.
func (s *Service) saveFetches(ctx context.Context, records []fetchRecord) error {
	var needed []fetchRecord
	err := s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		for _, record := range records {
			devices, listErr := s.ListDevices(reader, record.owner)
			if err = errors.Join(err, listErr); len(devices) == 0 {
				needed = append(needed, record)
			}
		}
		return err
	})
	if err != nil || len(needed) == 0 {
		return err
	}
	return s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) error {
		for _, record := range needed {
			if err := s.editClientState(tx, record.owner, record.uids, func(*Message) bool { return true }); err != nil {
				return err
			}
		}
		return nil
	})
}
