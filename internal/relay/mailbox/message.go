package mailbox

import (
	"math"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// maxDeletions bounds the messages that one step of a long deletion removes, and so
// its delay to other writes.
const maxDeletions = 1024

// Scan visits the messages of owner with a UID of at least firstUID, in
// ascending order, until visit returns false or an error. visit must not change
// the mailbox.
func (s *Service) Scan(reader store.Reader, owner address.Address, firstUID uint32, visit func(Message) (more bool, err error)) error {
	current, err := loadCheckpoint(reader, owner)
	if err != nil {
		return err
	}
	return s.scanMessages(reader, current, firstUID, func(message Message, _ bool) (bool, error) { return visit(message) })
}

// Listing is the part of a mailbox's UIDs that ListUIDs returns.
type Listing struct {
	UIDs []uint32
	// NextUID and MessageCount describe the whole mailbox, as in Status.
	NextUID      uint32
	MessageCount int
}

// ListUIDs returns the ascending UIDs of at least firstUID. It takes one scan.
func (s *Service) ListUIDs(reader store.Reader, owner address.Address, firstUID uint32) (listing Listing, err error) {
	current, err := s.rebuildState(reader, owner, firstUID, func(uid uint32) { listing.UIDs = append(listing.UIDs, uid) })
	if err != nil {
		return Listing{}, err
	}
	listing.NextUID, listing.MessageCount = current.nextUID, current.messageCount
	return listing, nil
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
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	err = s.editMessages(tx, current, uids, func(message *Message) (isKept bool) {
		message.Flags = message.Flags&^cleared | set&flagsMask
		report(message.UID, message.Flags)
		return true
	})
	if err != nil {
		return err
	}
	return s.checkpointIfDue(tx, current)
}

// Expunge deletes those of the given messages that have FlagDeleted and that no
// linked device lacks.
func (s *Service) Expunge(tx *store.Tx, owner address.Address, uids []uint32) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	return s.deleteMessages(tx, current, uids, func(message *Message) bool {
		return message.Flags&FlagDeleted != 0 && message.UID <= current.getLowestCursor()
	})
}

// deleteMessages deletes those of uids that isDeleted selects, and saves the state.
func (s *Service) deleteMessages(tx *store.Tx, current *state, uids []uint32, isDeleted func(*Message) bool) error {
	if err := s.editMessages(tx, current, uids, func(message *Message) bool { return !isDeleted(message) }); err != nil {
		return err
	}
	if len(uids) > 0 && current.messageCount > 0 {
		// Otherwise each later scan would step over all tombstones so far.
		err := s.scanMessages(tx, current, 0, func(first Message, _ bool) (bool, error) {
			current.firstUID = first.UID
			return false, nil
		})
		if err != nil {
			return err
		}
	}
	return s.saveState(tx, current)
}

// editMessages lets edit change the flags of each of uids that exists, or delete
// it. After a deletion the caller saves the state.
func (s *Service) editMessages(tx *store.Tx, current *state, uids []uint32, edit func(*Message) (isKept bool)) error {
	_, err := s.writeTail(tx, current, math.MaxInt)
	uids = slices.Sorted(slices.Values(uids))
	for isSeeking := true; err == nil && isSeeking && len(uids) > 0; {
		isSeeking = false
		err = scanRuns(tx, current.owner, uids[0], func(lastUID uint32, run []Message) (bool, error) {
			err := current.editRun(tx, lastUID, run, func(message *Message) bool {
				_, isSelected := slices.BinarySearch(uids, message.UID)
				return !isSelected || edit(message)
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

// editRun rewrites a run if edit changes or deletes any of its messages.
func (current *state) editRun(tx *store.Tx, lastUID uint32, run []Message, edit func(*Message) (isKept bool)) error {
	kept, isChanged := run[:0], false
	for index := range run {
		message := &run[index]
		if flags := message.Flags; edit(message) {
			kept, isChanged = append(kept, *message), isChanged || message.Flags != flags
			continue
		}
		if err := current.releaseMessage(tx, message); err != nil {
			return err
		}
		isChanged = true
	}
	if isChanged {
		putRun(tx, current.owner, lastUID, kept)
	}
	return nil
}

// releaseMessage frees the quota and the body of a message that is being deleted.
func (current *state) releaseMessage(tx *store.Tx, message *Message) error {
	if err := current.addUsage(tx, message, -1); err != nil {
		return err
	}
	current.isFull = false
	return tx.ReleaseBlob(message.blob, 1)
}

// deleteOldest deletes messages from the oldest on, while isDeleted selects them,
// and at most maxDeletions. The caller saves the state.
func (s *Service) deleteOldest(tx *store.Tx, current *state, isDeleted func(*Message) bool) (hasMore bool, err error) {
	deletedCount, isDone := 0, false
	takeMessage := func(message *Message) bool {
		if isDone = isDone || !isDeleted(message); !isDone && deletedCount == maxDeletions {
			isDone, hasMore = true, true
		}
		if !isDone {
			deletedCount, current.firstUID = deletedCount+1, message.UID+1
		}
		return !isDone
	}
	if current.messageCount > current.tailLength {
		err = scanRuns(tx, current.owner, current.firstUID, func(lastUID uint32, run []Message) (bool, error) {
			err := current.editRun(tx, lastUID, run, func(message *Message) bool { return !takeMessage(message) })
			return !isDone, err
		})
	}
	if err != nil || isDone || current.tailLength == 0 {
		return hasMore, err
	}
	// Slices that a device acknowledges in time never reach a run.
	entries, err := s.journal.listEntries(tx, current.owner, current.tailUID)
	for index := 0; index < len(entries) && err == nil; index++ {
		var message Message
		if message, err = decodeEntry(entries[index], current.owner); err != nil || !takeMessage(&message) {
			break
		}
		current.tailUID, current.tailLength = message.UID+1, current.tailLength-1
		err = current.releaseMessage(tx, &message)
	}
	return hasMore, err
}
