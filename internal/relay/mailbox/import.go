package mailbox

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Imported is a message from another mail store.
type Imported struct {
	// Envelope has no recipients. One with a DeduplicationKey is imported at most once.
	envelope.Envelope
	// UID is kept if it is not in use yet. Zero means the next one.
	UID      uint32
	Received time.Time
	Flags    Flags
}

// Import appends messages, whose UIDs ascend, whatever the quota and the state of the
// account, and returns how many it has stored. No drain forwards them: other mail
// servers remove the signature that would prove their author.
func (s *Service) Import(tx *store.Tx, owner address.Address, messages []Imported) (storedCount int, err error) {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return 0, err
	}
	var entries []Message
	now, nextUID := s.expiryClock.Now(), current.nextUID
	for _, message := range messages {
		message.Recipients = []address.Address{owner}
		record, err := loadDeliveryRecord(tx, &message.Envelope, false)
		if err != nil {
			return 0, err
		}
		if isRepeat, err := record.contains(tx, &message.Envelope, 0); err != nil {
			return 0, err
		} else if isRepeat || max(message.UID, nextUID) == math.MaxUint32 {
			continue
		}
		record.add(tx, &message.Envelope, 0, now)
		record.save(tx, now)
		entry := Message{
			UID: max(message.UID, nextUID), From: message.From, Class: message.Class, Size: message.GetSize(), Received: message.Received,
			Flags: message.Flags & flagsMask, storedAt: now.Add(-max(s.clock.Now().Sub(message.Received), 0)), isLocalOnly: true,
		}
		if entry.blob, err = message.StoreData(tx, 1); err != nil {
			return 0, err
		}
		entries, nextUID = append(entries, entry), entry.UID+1
	}
	for run := range slices.Chunk(entries, maxRunLength) {
		for index := range run {
			current.addTotals(&run[index], 1)
		}
		current.nextUID = run[len(run)-1].UID + 1
		if err := s.appendRun(tx, current, run...); err != nil {
			return 0, err
		}
	}
	return len(entries), nil
}

// AdoptUIDs makes owner's mailbox continue another one. It sets the UIDVALIDITY unless
// uidValidity is zero, and assigns no UID below nextUID from then on.
func (s *Service) AdoptUIDs(tx *store.Tx, owner address.Address, uidValidity, nextUID uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return err
	}
	if err := s.writeTail(tx, current); err != nil {
		return err
	}
	if current.tailUID == 1 && current.messageCount == 0 {
		current.nextUID = 1 // The mailbox has no history here, so it needs no skip.
	}
	current.uidValidity, current.nextUID = cmp.Or(uidValidity, current.uidValidity), max(current.nextUID, nextUID)
	return s.saveAndNotify(tx, current)
}

// Delete deletes the given messages of owner, whatever their flags.
func (s *Service) Delete(tx *store.Tx, owner address.Address, uids []uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return err
	}
	return s.deleteMessages(tx, current, uids, func(*Message) bool { return true })
}
