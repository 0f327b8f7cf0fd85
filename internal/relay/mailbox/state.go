package mailbox

import (
	"fmt"
	"math"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// A state row of version 1 ends after the unlinked devices.
	stateVersion = 2
	// The state row is written again after this many messages or runs, which bounds
	// what rebuildState reads.
	checkpointMessageCount = 256
	checkpointRunCount     = 32
	// The cache holds the states of at least 350,000 mailboxes.
	stateCacheBytes = 208 << 20
	stateBytes      = 208
)

// state summarizes one mailbox. A delivery does not write the state row, so the
// state is that row plus the messages from its next UID on. Every other change
// writes it, and leaves no tail.
type state struct {
	owner address.Address
	// firstUID is a lower bound of all UIDs. Scans start there, to skip the
	// tombstones of deleted messages.
	firstUID uint32
	nextUID  uint32
	// uidValidity is zero unless the mailbox was imported.
	uidValidity uint32
	// uidSkip is the part of the epoch's that nextUID includes.
	uidSkip      uint64
	messageCount int
	chatBytes    int64
	updateBytes  int64
	devices      []Device
	// unlinkedDevices are the latest MaxDevices that were removed or idle.
	unlinkedDevices []string
	isDraining      bool
	// isFull is true from a deferral for the quota until the next deletion.
	isFull bool
	// isRowExact promises that the state row is written again with the next run. Until
	// then a reader of new messages needs no scan. That is worth a write only for a
	// mailbox that is empty or has a client connected.
	isRowExact bool

	// The remaining fields are not stored.

	// hasUnsavedSkip is true until the state row has the epoch's uidSkip.
	hasUnsavedSkip bool
	// isKnownActive spares deliveries the lookup of the account, and makes lastLogin valid.
	isKnownActive bool
	lastLogin     int64 // in seconds since 1970
	// checkpointUID is the nextUID of the state row.
	checkpointUID      uint32
	uncheckpointedRuns int
	// The tail is the tailLength entries of the journal from tailUID on.
	tailUID    uint32
	tailLength int
	slot       journalSlot
	// isComplete is false for the state row alone, whose tailUID may be too low.
	isComplete bool
	// lastEnvelope numbers the envelope that last named the mailbox; see delivery.repeats.
	lastEnvelope       uint64
	lastRecipientIndex int
}

// Device is a linked device's position in a mailbox.
type Device struct {
	ID string
	// Cursor is the UID up to which the device has stored every message.
	Cursor uint32
	// LastSeen is the time of the latest link or acknowledgement, on the expiry clock.
	LastSeen time.Time
}

func buildOwnerKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.Local())
}

// loadState returns the current state. In a transaction that is the cached
// object, so a caller that modifies it must save it.
func (s *Service) loadState(reader store.Reader, owner address.Address) (*state, error) {
	tx, isTransaction := reader.(*store.Tx)
	if !isTransaction {
		return s.rebuildState(reader, owner, math.MaxUint32, nil)
	}
	if cached, found := s.states.Get(tx, owner.Local()); found {
		return cached, nil
	}
	// The clone keeps the cache from retaining a buffer that owner is part of.
	current, err := s.rebuildState(tx, address.Address(strings.Clone(string(owner))), math.MaxUint32, nil)
	if err == nil {
		s.states.Put(tx, current.owner.Local(), current)
	}
	return current, err
}

// rebuildState reads the state from the store. On the way it passes each UID of at
// least firstUID to visitUID.
func (s *Service) rebuildState(reader store.Reader, owner address.Address, firstUID uint32, visitUID func(uint32)) (*state, error) {
	current, err := loadCheckpoint(reader, owner)
	if err != nil {
		return nil, err
	}
	err = s.scanMessages(reader, current, min(firstUID, current.checkpointUID), func(message Message, isInTail bool) (bool, error) {
		if message.UID >= firstUID {
			visitUID(message.UID)
		}
		if message.UID < current.checkpointUID {
			return true, nil
		}
		current.nextUID = message.UID + 1
		if current.addTotals(&message, 1); isInTail {
			current.tailLength++
		} else {
			current.tailUID, current.uncheckpointedRuns = current.nextUID, current.uncheckpointedRuns+1
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	current.isComplete = true
	epoch, err := s.getEpoch(reader)
	if epoch.uidSkip > current.uidSkip {
		current.nextUID = uint32(min(uint64(current.nextUID)+epoch.uidSkip-current.uidSkip, math.MaxUint32))
		current.uidSkip, current.hasUnsavedSkip = epoch.uidSkip, true
	}
	return current, err
}

// scanMessages visits the messages from firstUID on: those of the runs, and then
// the tail. current may be the state row alone.
func (s *Service) scanMessages(reader store.Reader, current *state, firstUID uint32, visit func(_ Message, isInTail bool) (bool, error)) error {
	firstUID = max(firstUID, current.firstUID)
	tailUID, more := max(firstUID, current.tailUID), true
	if !current.isComplete && !current.isRowExact || firstUID < current.tailUID {
		err := scanRuns(reader, current.owner, firstUID, func(lastUID uint32, run []Message) (_ bool, err error) {
			tailUID = max(tailUID, lastUID+1)
			for index := 0; index < len(run) && more && err == nil; index++ {
				if run[index].UID >= firstUID {
					more, err = visit(run[index], false)
				}
			}
			return more, err
		})
		if err != nil || !more {
			return err
		}
	}
	entries, err := s.journal.listEntries(reader, current.owner, tailUID)
	for index := 0; index < len(entries) && more && err == nil; index++ {
		var message Message
		if message, err = decodeEntry(entries[index], current.owner); err == nil {
			more, err = visit(message, true)
		}
	}
	return err
}

func newState(owner address.Address) *state {
	return &state{owner: owner, firstUID: 1, nextUID: 1, checkpointUID: 1, tailUID: 1}
}

// loadCheckpoint returns the state row alone.
func loadCheckpoint(reader store.Reader, owner address.Address) (*state, error) {
	value, found, err := bypassCache(reader).Get(buildOwnerKey(tableStates, owner))
	if err != nil {
		return nil, err
	}
	if !found {
		return newState(owner), nil
	}
	version := store.SelectVersion(value, 1, stateVersion)
	row := store.NewDecoder(value, version)
	result := &state{
		owner: owner, firstUID: uint32(row.ReadUint()), nextUID: uint32(row.ReadUint()), checkpointUID: uint32(row.ReadUint()),
		messageCount: int(row.ReadUint()), chatBytes: row.ReadInt(), updateBytes: row.ReadInt(), isDraining: row.ReadBool(),
	}
	result.tailUID = result.checkpointUID
	for range row.ReadCount() {
		result.devices = append(result.devices, Device{ID: row.ReadString(), Cursor: uint32(row.ReadUint()), LastSeen: row.ReadTime()})
	}
	for range row.ReadCount() {
		result.unlinkedDevices = append(result.unlinkedDevices, row.ReadString())
	}
	if version == stateVersion {
		result.uidValidity, result.uidSkip, result.isFull, result.isRowExact = uint32(row.ReadUint()), row.ReadUint(), row.ReadBool(), row.ReadBool()
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read mailbox state: %w", err)
	}
	return result, nil
}

// bypassCache is for rows that the state cache makes unlikely to be read again.
func bypassCache(reader store.Reader) store.Reader {
	if tx, isTransaction := reader.(*store.Tx); isTransaction {
		return tx.BypassCache()
	}
	return reader
}

func (current *state) encode() []byte {
	row := store.NewEncoder(stateVersion).PutUint(uint64(current.firstUID)).PutUint(uint64(current.nextUID)).PutUint(uint64(current.checkpointUID)).
		PutUint(uint64(current.messageCount)).PutInt(current.chatBytes).PutInt(current.updateBytes).PutBool(current.isDraining).
		PutUint(uint64(len(current.devices)))
	for _, device := range current.devices {
		row.PutString(device.ID).PutUint(uint64(device.Cursor)).PutTime(device.LastSeen)
	}
	row.PutUint(uint64(len(current.unlinkedDevices)))
	for _, deviceID := range current.unlinkedDevices {
		row.PutString(deviceID)
	}
	return row.PutUint(uint64(current.uidValidity)).PutUint(current.uidSkip).PutBool(current.isFull).PutBool(current.isRowExact).Bytes()
}

// saveState writes current, and notifies the mailbox's watchers on commit.
func (s *Service) saveState(tx *store.Tx, current *state) error {
	tx.OnCommit(func() { s.watchers.notify(ChangeRemoval, current.owner) })
	s.states.Put(tx, current.owner.Local(), current) // It may have been evicted and rebuilt.
	return s.writeCheckpoint(tx, current)
}

func (s *Service) writeCheckpoint(tx *store.Tx, current *state) error {
	if _, err := s.writeTail(tx, current, math.MaxInt); err != nil {
		return err
	}
	if current.messageCount == 0 {
		current.firstUID = current.nextUID
	}
	current.isRowExact = current.messageCount == 0 || s.watchers.contains(current.owner)
	current.checkpointUID, current.tailUID, current.uncheckpointedRuns, current.hasUnsavedSkip = current.nextUID, current.nextUID, 0, false
	tx.Set(buildOwnerKey(tableStates, current.owner), current.encode())
	return nil
}

func (s *Service) checkpointIfDue(tx *store.Tx, current *state) error {
	isPromised := current.isRowExact && current.uncheckpointedRuns > 0
	if !isPromised && current.nextUID-current.checkpointUID < checkpointMessageCount && current.uncheckpointedRuns < checkpointRunCount {
		return nil
	}
	return s.writeCheckpoint(tx, current)
}

// appendRun writes messages, whose UIDs ascend from at least nextUID, as one run.
func (s *Service) appendRun(tx *store.Tx, current *state, messages ...Message) error {
	if _, err := s.writeTail(tx, current, math.MaxInt); err != nil {
		return err
	}
	lastUID := messages[len(messages)-1].UID
	putRun(tx, current.owner, lastUID, messages)
	runCount.Add(1)
	current.nextUID, current.tailUID, current.uncheckpointedRuns = lastUID+1, lastUID+1, current.uncheckpointedRuns+1
	for index := range messages {
		if err := current.addUsage(tx, &messages[index], 1); err != nil {
			return err
		}
	}
	return s.checkpointIfDue(tx, current)
}

func (current *state) addTotals(message *Message, sign int64) {
	current.messageCount += int(sign)
	if message.Class == envelope.Chat {
		current.chatBytes += sign * message.Size
	} else {
		current.updateBytes += sign * message.Size
	}
}

// addUsage counts message in (sign 1) or out (sign -1).
func (current *state) addUsage(tx *store.Tx, message *Message, sign int64) error {
	current.addTotals(message, sign)
	if message.chargedSource == "" {
		return nil
	}
	return tx.AddUint(buildOwnerKey(tableSourceUsage, current.owner).AppendString(message.chargedSource), sign*message.Size)
}

// getLowestCursor returns the UID above which mail must be kept.
func (current *state) getLowestCursor() uint32 {
	if current.isDraining {
		return 0
	}
	return current.getLowestDeviceCursor()
}

func (current *state) getLowestDeviceCursor() uint32 {
	lowest := uint32(math.MaxUint32)
	for _, device := range current.devices {
		lowest = min(lowest, device.Cursor)
	}
	return lowest
}
