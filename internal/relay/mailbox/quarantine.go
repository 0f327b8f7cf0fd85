package mailbox

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// A read error says nothing about a message's bytes, so the message must not be given up.
// But clients fetch in the order of UIDs, and never return to one that they have skipped.
// The entry therefore leaves its mailbox, keeps its body, and returns under a new UID.

// initialQuarantineDelay doubles up to retryInterval while a message stays unreadable.
const initialQuarantineDelay = time.Second

func buildQuarantineKey(message *Message) store.Key {
	return buildOwnerKey(tableQuarantine, message.owner).AppendUint32(message.UID)
}

// QuarantineMessage removes a message whose read gave store.ErrUnreadable from its mailbox.
// Run appends it again once it is readable, or permanently damaged.
func (s *Service) QuarantineMessage(ctx context.Context, message Message) error {
	s.isQuarantineUnused.Store(false)
	return s.store.Update(ctx, func(tx *store.Tx) error {
		current, err := s.openMailbox(tx, message.owner)
		if err == nil {
			err = s.writeTail(tx, current)
		}
		if err != nil {
			return err
		}
		err = editMessages(tx, current, []uint32{message.UID}, func(stored *Message) (isKept bool, err error) {
			var codec entryCodec
			tx.Set(buildQuarantineKey(stored), codec.appendMessage(startRun(nil, 1), stored))
			if current.addTotals(stored, -1); current.isDraining && s.forwarder != nil && stored.IsSlice() {
				err = s.forwarder.NoteQuarantinedSlice(tx, current.owner, stored.UID)
			}
			return false, err
		})
		tx.OnCommit(func() { signal(s.quarantineGrown) })
		return errors.Join(err, s.saveAndNotify(tx, current))
	})
}

// listQuarantined returns the quarantined messages whose keys start with prefix.
func (s *Service) listQuarantined(reader store.Reader, prefix store.Key) (messages []Message, err error) {
	err = reader.Scan(prefix, prefix.End(), func(key, value []byte) (_ bool, err error) {
		messages, err = decodeRun(messages, address.Address(store.NewKeyDecoder(key).ReadString()+s.addressSuffix), 0, value)
		return true, err
	})
	return messages, err
}

// HasQuarantinedMail reports whether a message has yet to return to the mailbox of owner.
func (s *Service) HasQuarantinedMail(reader store.Reader, owner address.Address) (bool, error) {
	if s.isQuarantineUnused.Load() {
		return false, nil
	}
	messages, err := s.listQuarantined(reader, buildOwnerKey(tableQuarantine, owner))
	return len(messages) > 0, err
}

// runQuarantine reads the quarantined messages with a backoff, until ctx ends.
func (s *Service) runQuarantine(ctx context.Context) {
	for delay := initialQuarantineDelay; ctx.Err() == nil; delay = min(2*delay, retryInterval) {
		var messages []Message
		err := s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			messages, err = s.listQuarantined(reader, store.NewKey(tableQuarantine))
			return err
		})
		s.logError(ctx, "cannot list the quarantined messages", err)
		for _, message := range messages {
			s.logError(ctx, "cannot release a quarantined message", s.retryQuarantined(ctx, message))
		}
		if err == nil && len(messages) == 0 {
			delay = initialQuarantineDelay
			_ = s.clock.WaitUntil(ctx, time.Time{}, s.quarantineGrown) // The loop condition checks ctx.
		}
		_ = s.clock.Sleep(ctx, delay) // The loop condition checks ctx.
	}
}

// retryQuarantined releases message if it can be read, as itself or as a damage notice.
func (s *Service) retryQuarantined(ctx context.Context, message Message) error {
	content, err := s.OpenMessage(ctx, message)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	switch {
	case err == nil || errors.Is(err, ErrDamaged):
		return s.store.Update(ctx, func(tx *store.Tx) error { return s.releaseQuarantined(tx, message) })
	case errors.Is(err, store.ErrCorrupt):
		return nil // The store reports it.
	}
	return err
}

// MoveToEnd gives those of uids that exist new UIDs, so that a client which has skipped them fetches them.
func (s *Service) MoveToEnd(tx *store.Tx, owner address.Address, uids []uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil || len(uids) == 0 || math.MaxUint32-current.nextUID < uint32(len(uids)) {
		return err
	}
	if err := s.writeTail(tx, current); err != nil {
		return err
	}
	var moved []Message
	err = editMessages(tx, current, uids, func(stored *Message) (isKept bool, _ error) {
		current.addTotals(stored, -1)
		moved = append(moved, *stored)
		return false, nil
	})
	err = errors.Join(err, s.saveAndNotify(tx, current))
	for index := 0; index < len(moved) && err == nil; index++ {
		err = s.releaseQuarantined(tx, moved[index])
	}
	return err
}

// releaseQuarantined appends message to its mailbox, whatever the quota.
func (s *Service) releaseQuarantined(tx *store.Tx, message Message) error {
	owner, formerUID := message.owner, message.UID
	current, err := s.openMailbox(tx, owner)
	if err != nil || current.nextUID == math.MaxUint32 {
		return err
	}
	tx.Delete(buildQuarantineKey(&message))
	message.UID, message.storedAt = current.nextUID, s.expiryClock.Now()
	message.Flags &^= FlagSeen // The FETCH that failed to read it may have set the flag.
	current.nextUID++
	current.addTotals(&message, 1)
	s.idFilters.addMessageIDs(tx, message)
	tx.OnCommit(func() { s.watchers.notify(ChangeChat, owner) })
	holder, found, err := s.accounts.Get(tx, owner)
	if err := errors.Join(err, s.appendRun(tx, current, message)); err != nil {
		return err
	}
	if found && holder.State == account.Deleted {
		return s.DeleteThrough(tx, owner, math.MaxUint32)
	}
	if !current.isDraining || s.forwarder == nil {
		return nil
	}
	return s.forwarder.ForwardReleasedMail(tx, owner, formerUID, message.UID)
}
