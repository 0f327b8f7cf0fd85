package mailbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Imported is a message from another mail store.
type Imported struct {
	// Envelope has no recipients, and at most one delivery ID. One with a DeduplicationKey is imported at most once.
	envelope.Envelope
	// UID is kept if it is not in use yet. Zero means the next one.
	UID      uint32
	Received time.Time
	Flags    Flags
	// Origin, unless nil, is the message in an earlier store of this relay. A drain forwards the copy as it would that.
	Origin *Message
}

// Import appends messages, whose UIDs ascend, whatever the quota and the state of the
// account, and returns the UID of each, or 0 if it has not stored it. It does not call
// the Forwarder.
func (s *Service) Import(tx *store.Tx, owner address.Address, messages []Imported) (uids []uint32, err error) {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return nil, err
	}
	var entries []Message
	now, nextUID := s.expiryClock.Now(), current.nextUID
	uids = make([]uint32, len(messages))
	for index, message := range messages {
		message.Recipients = []address.Address{owner}
		record, err := loadDeliveryRecord(tx, &message.Envelope, false)
		if err != nil {
			return nil, err
		}
		if isRepeat, err := record.contains(tx, &message.Envelope, 0); err != nil {
			return nil, err
		} else if isRepeat || max(message.UID, nextUID) == math.MaxUint32 {
			continue
		}
		record.add(tx, &message.Envelope, 0, now)
		record.save(tx, now)
		entry := Message{
			UID: max(message.UID, nextUID), From: message.From, Class: message.Class, Size: message.GetSize(), Received: message.Received,
			Flags: message.Flags & flagsMask, storedAt: now.Add(-max(s.clock.Now().Sub(message.Received), 0)), isLocalOnly: true,
			DeliveryID: message.GetDeliveryID(0),
		}
		if origin := message.Origin; origin != nil && origin.IsForwardable() && !origin.IsSlice() {
			entry.isLocalOnly, entry.IsForwarded = false, origin.IsForwarded
			entry.sourceDomain, entry.deduplicationKey = origin.sourceDomain, origin.deduplicationKey
		}
		if entry.blob, err = message.StoreData(tx, 1); err != nil {
			return nil, err
		}
		entries, uids[index], nextUID = append(entries, entry), entry.UID, entry.UID+1
	}
	s.idFilters.addMessageIDs(tx, entries...)
	for run := range slices.Chunk(entries, maxRunLength) {
		for index := range run {
			current.addTotals(&run[index], 1)
		}
		current.nextUID = run[len(run)-1].UID + 1
		if err := s.appendRun(tx, current, run...); err != nil {
			return nil, err
		}
	}
	return uids, nil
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
	current.uidValidity, current.nextUID = cmp.Or(uidValidity, current.uidValidity), current.computeNextUID(nextUID)
	return s.saveAndNotify(tx, current)
}

// computeNextUID returns the next UID of a mailbox that continues one with sourceNextUID.
// Commits that the relay has lost may have continued it too, so every skip applies to it.
func (h *header) computeNextUID(sourceNextUID uint32) uint32 {
	return max(h.nextUID, uint32(min(uint64(sourceNextUID)+h.uidSkip, math.MaxUint32)))
}

// DeviceState is what a mailbox knows of its linked and unlinked devices.
type DeviceState struct{ state state }

// GetDeviceState returns the argument of AdoptDevices for owner's mailbox.
func (s *Service) GetDeviceState(reader store.Reader, owner address.Address) (DeviceState, error) {
	current, err := s.loadState(reader, owner)
	if err != nil {
		return DeviceState{}, err
	}
	return DeviceState{*current}, nil
}

// AdoptDevices gives a mailbox the devices that it has in another store. Their idle time starts again.
func (s *Service) AdoptDevices(tx *store.Tx, adopted DeviceState) {
	for index := range adopted.state.devices {
		adopted.state.devices[index].LastSeen = s.expiryClock.Now()
	}
	adopted.state.putDevices(tx)
}

// UndoImport removes the account of owner and its empty mailbox, so that the address is
// unused again. No client may have seen the mailbox.
func (s *Service) UndoImport(tx *store.Tx, owner address.Address) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return err
	}
	if current.messageCount > 0 {
		return fmt.Errorf("the mailbox of %s has %d messages that were not imported", owner, current.messageCount)
	}
	s.headers.Put(tx, owner.Local(), newHeader())
	s.idFilters.uncoverMailbox(tx, owner)
	tx.Delete(buildOwnerKey(tableHeaders, owner))
	return s.accounts.UndoImport(tx, owner)
}

// RenumberMessages replaces each UID that is a key of newUIDs by its value, and sets the
// next UID. No client may have seen owner's mailbox.
func (s *Service) RenumberMessages(tx *store.Tx, owner address.Address, newUIDs map[uint32]uint32, nextUID uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err == nil && current.uidSkip > 0 { // Clients may have seen the mailbox before a restore.
		nextUID = current.computeNextUID(nextUID)
	}
	if err != nil || len(newUIDs) == 0 && current.nextUID == nextUID {
		return err
	}
	if err := s.writeTail(tx, current); err != nil {
		return err
	}
	lowestUID := nextUID
	for oldUID, newUID := range newUIDs {
		lowestUID = min(lowestUID, oldUID, newUID)
	}
	var entries []Message
	err = scanRuns(tx, owner, lowestUID, func(lastUID uint32, run []Message) (bool, error) {
		for _, message := range run {
			message.UID = cmp.Or(newUIDs[message.UID], message.UID)
			entries, nextUID = append(entries, message), max(nextUID, message.UID+1)
		}
		putRun(tx, owner, lastUID, nil)
		return true, nil
	})
	slices.SortFunc(entries, func(first, second Message) int { return cmp.Compare(first.UID, second.UID) })
	for index := 1; index < len(entries) && err == nil; index++ {
		if entries[index].UID == entries[index-1].UID {
			err = fmt.Errorf("two messages of %s would have UID %d", owner, entries[index].UID)
		}
	}
	if err != nil {
		return err
	}
	for run := range slices.Chunk(entries, maxRunLength) {
		putRun(tx, owner, run[len(run)-1].UID, run)
	}
	current.firstUID, current.nextUID = min(current.firstUID, lowestUID), nextUID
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
