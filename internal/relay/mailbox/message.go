package mailbox

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// maxDeletions bounds the messages that one step of a long deletion removes, and so
// its delay to other writes.
const maxDeletions = 1024

// Scan visits the messages of owner with a UID of at least firstUID, in
// ascending order, until visit returns false or an error. visit must not change
// the mailbox.
func (s *Service) Scan(reader store.Reader, owner address.Address, firstUID uint32, visit func(Message) (more bool, err error)) error {
	current, err := s.openHeader(reader, owner)
	if err != nil {
		return err
	}
	return s.scanMessages(reader, current, firstUID, func(message *Message) (bool, error) { return visit(*message) })
}

// Listing is the part of a mailbox's UIDs that ListUIDs returns.
type Listing struct {
	UIDs []uint32
	// NextUID and MessageCount describe the whole mailbox, as in Status.
	NextUID      uint32
	MessageCount int
}

// ListUIDs returns the ascending UIDs of at least firstUID. It needs a scan only if the
// mailbox's UIDs have a gap.
func (s *Service) ListUIDs(reader store.Reader, owner address.Address, firstUID uint32) (listing Listing, err error) {
	current, err := s.openMailbox(reader, owner)
	if err != nil {
		return listing, err
	}
	listing.NextUID, listing.MessageCount = current.nextUID, int(current.messageCount)
	if current.nextUID-current.firstUID == current.messageCount {
		for uid := max(firstUID, current.firstUID); uid < current.nextUID; uid++ {
			listing.UIDs = append(listing.UIDs, uid)
		}
		return listing, nil
	}
	err = s.scanMessages(reader, current, firstUID, func(message *Message) (bool, error) {
		listing.UIDs = append(listing.UIDs, message.UID)
		return true, nil
	})
	return listing, err
}

// GetMessage returns the message of owner with the given UID.
func (s *Service) GetMessage(reader store.Reader, owner address.Address, uid uint32) (message Message, found bool, err error) {
	err = s.Scan(reader, owner, uid, func(first Message) (bool, error) {
		if found = first.UID == uid; found {
			message = first
		}
		return false, nil
	})
	return message, found, err
}

// UpdateFlags clears and then sets flags of one message, and returns the result.
func (s *Service) UpdateFlags(tx *store.Tx, owner address.Address, uid uint32, cleared, set Flags) (result Flags, found bool, err error) {
	err = s.UpdateFlagsOfAll(tx, owner, []uint32{uid}, cleared, set, func(_ uint32, flags Flags) { result, found = flags, true })
	return result, found, err
}

// UpdateFlagsOfAll is UpdateFlags for many messages, at a fraction of the cost. It
// passes the result for each one that exists to report, in ascending order.
func (s *Service) UpdateFlagsOfAll(tx *store.Tx, owner address.Address, uids []uint32, cleared, set Flags, report func(uid uint32, flags Flags)) error {
	return s.editClientState(tx, owner, uids, func(message *Message) (isFetched bool) {
		message.Flags = message.Flags&^cleared | set&flagsMask
		message.isSeenUnconfirmed = message.isSeenUnconfirmed && (cleared|set)&FlagSeen == 0
		report(message.UID, message.Flags)
		return set&acknowledgingFlags != 0
	})
}

// SetSeenBeforeFetch is UpdateFlagsOfAll for the FlagSeen that a FETCH sets before it has sent
// the messages, which therefore do not count as fetched.
func (s *Service) SetSeenBeforeFetch(tx *store.Tx, owner address.Address, uids []uint32, report func(uid uint32, flags Flags)) error {
	return s.editClientState(tx, owner, uids, func(message *Message) (isFetched bool) {
		message.isSeenUnconfirmed = message.isSeenUnconfirmed || message.Flags&FlagSeen == 0
		message.Flags |= FlagSeen
		report(message.UID, message.Flags)
		return false
	})
}

// ConfirmSeen lets the flag of SetSeenBeforeFetch count, for the operator, as a download. It adds no ID to the fetched index.
func (s *Service) ConfirmSeen(tx *store.Tx, owner address.Address, uids []uint32) error {
	return s.editClientState(tx, owner, uids, func(message *Message) (isFetched bool) {
		message.isSeenUnconfirmed = false
		return false
	})
}

// editClientState calls edit for each of uids that exists. If no device is linked, it adds the IDs
// of those for which edit returns true to the fetched index.
func (s *Service) editClientState(tx *store.Tx, owner address.Address, uids []uint32, edit func(*Message) (isFetched bool)) error {
	current, err := s.loadState(tx, owner)
	if err == nil && current.tailLength > 0 {
		err = s.indexTail(tx, current.handle)
	}
	if err != nil {
		return err
	}
	var fetchedIDs []api.DeliveryID
	err = editMessages(tx, current.handle, uids, func(message *Message) (isKept bool, err error) {
		if edit(message) && !message.isFetched && len(current.devices) == 0 {
			fetchedIDs, message.isFetched = message.appendDeliveryIDs(fetchedIDs), true
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return s.recordFetchedIDs(tx, current.handle, fetchedIDs)
}

// Expunge deletes those of the given messages that have FlagDeleted and that no
// linked device lacks.
func (s *Service) Expunge(tx *store.Tx, owner address.Address, uids []uint32) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	return s.deleteMessages(tx, current.handle, uids, func(message *Message) bool {
		return message.Flags&FlagDeleted != 0 && message.UID <= current.getLowestCursor()
	})
}

// deleteMessages deletes those of uids that isDeleted selects, and saves the header.
func (s *Service) deleteMessages(tx *store.Tx, current handle, uids []uint32, isDeleted func(*Message) bool) error {
	if err := s.writeTail(tx, current); err != nil {
		return err
	}
	var deleted deletion
	err := editMessages(tx, current, uids, func(message *Message) (isKept bool, err error) {
		if !isDeleted(message) {
			return true, nil
		}
		return false, deleted.add(tx, current, message)
	})
	if err == nil && deleted.messageCount > 0 {
		// Otherwise each later scan would step over all tombstones so far.
		err = s.scanMessages(tx, current, 0, func(first *Message) (bool, error) {
			current.firstUID = first.UID
			return false, nil
		})
	}
	if err != nil {
		return err
	}
	return s.saveDeletion(tx, current, &deleted)
}

// editFunc may change the flags and the IDs of a message, or delete it.
type editFunc func(*Message) (isKept bool, err error)

// editMessages edits each of uids that is in a run.
func editMessages(tx *store.Tx, current handle, uids []uint32, edit editFunc) (err error) {
	uids = slices.Sorted(slices.Values(uids))
	for isSeeking := true; err == nil && isSeeking && len(uids) > 0; {
		isSeeking = false
		err = current.scanRuns(tx, uids[0], func(lastUID uint32, run []Message) (bool, error) {
			err := editRun(tx, current.owner, lastUID, run, func(message *Message) (bool, error) {
				if _, isSelected := slices.BinarySearch(uids, message.UID); !isSelected {
					return true, nil
				}
				return edit(message)
			})
			for len(uids) > 0 && uids[0] <= lastUID {
				uids = uids[1:]
			}
			isSeeking = len(uids) > 0 && uids[0]-lastUID > maxRunLength
			return len(uids) > 0 && !isSeeking, err
		})
	}
	return err
}

// mutableState is what an editFunc can change. Alias IDs are only appended or cleared.
type mutableState struct {
	flags                                Flags
	isFetched, isLost, isSeenUnconfirmed bool
	deliveryID                           api.DeliveryID
	aliasCount                           int
}

func (m *Message) getMutableState() mutableState {
	return mutableState{m.Flags, m.isFetched, m.isLost, m.isSeenUnconfirmed, m.DeliveryID, len(m.aliasIDs)}
}

// editRun rewrites a run if edit changes or deletes any of its messages.
func editRun(tx *store.Tx, owner address.Address, lastUID uint32, run []Message, edit editFunc) error {
	kept, isChanged := run[:0], false
	for index := range run {
		message := &run[index]
		previous := message.getMutableState()
		isKept, err := edit(message)
		if err != nil {
			return err
		}
		if isChanged = isChanged || !isKept || message.getMutableState() != previous; isKept {
			kept = append(kept, *message)
		}
	}
	if isChanged {
		putRun(tx, owner, lastUID, kept)
	}
	return nil
}

// deleteOldest deletes messages from the oldest on, while isDeleted selects them,
// and at most maxDeletions. It saves the header if it has deleted any.
func (s *Service) deleteOldest(tx *store.Tx, current handle, isDeleted func(*Message) bool) (hasMore bool, err error) {
	var deleted deletion
	isDone := false
	deleteNext := func(message *Message) (isKept bool, err error) {
		if !isDone {
			current.firstUID, isDone = message.UID, !isDeleted(message)
		}
		if !isDone && deleted.messageCount == maxDeletions {
			isDone, hasMore = true, true
		}
		if isDone {
			return true, nil
		}
		return false, deleted.add(tx, current, message)
	}
	if current.messageCount > current.tailLength {
		err = current.scanRuns(tx, current.firstUID, func(lastUID uint32, run []Message) (bool, error) {
			err := editRun(tx, current.owner, lastUID, run, deleteNext)
			return !isDone && current.messageCount > current.tailLength, err
		})
	}
	if err == nil && !isDone && current.tailLength > 0 {
		// Slices that a device acknowledges in time never reach a run.
		s.tailBuffer, err = s.journal.listEntries(tx, current.owner, current.tailUID, s.tailBuffer)
		for index := 0; index < len(s.tailBuffer) && err == nil && !isDone; index++ {
			numbers := s.tailBuffer[index].getNumbers()
			message := numbers.buildMessage(current.owner)
			if _, err = deleteNext(&message); !isDone {
				current.tailUID, current.tailLength, current.tailBytes = message.UID+1, current.tailLength-1, current.tailBytes-message.Size
			}
		}
	}
	if err != nil || deleted.messageCount == 0 {
		return false, err
	}
	return hasMore, s.saveDeletion(tx, current, &deleted)
}
