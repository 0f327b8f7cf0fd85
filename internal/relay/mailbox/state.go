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
	// checkpointInterval is the number of deliveries between writes of a state row.
	checkpointInterval = 32
	// The cache holds the states of at least 400,000 mailboxes.
	stateCacheBytes = 192 << 20
	stateBytes      = 160
)

// state summarizes one mailbox. A delivery writes only its message row, so the
// state is the state row plus the messages from that row's next UID on. Every
// other change writes the state row.
type state struct {
	owner address.Address
	// firstUID is a lower bound of all UIDs. Scans start there, to skip the
	// tombstones of deleted messages.
	firstUID uint32
	nextUID  uint32
	// checkpointUID is the nextUID of the state row.
	checkpointUID uint32
	messageCount  int
	chatBytes     int64
	updateBytes   int64
	devices       []Device
	// unlinkedDevices are the latest MaxDevices that were removed or idle.
	unlinkedDevices []string
	isDraining      bool
	// isKnownActive spares deliveries the lookup of the account. It is not stored.
	isKnownActive bool
}

// Device is a linked device's position in a mailbox.
type Device struct {
	ID string
	// Cursor is the UID up to which the device has stored every message.
	Cursor uint32
	// LastSeen is the time of the latest link or acknowledgement.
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
		return rebuildState(reader, owner)
	}
	if cached, found := s.states.Get(tx, owner.Local()); found {
		return cached, nil
	}
	// The clone keeps the cache from retaining a buffer that owner is part of.
	current, err := rebuildState(tx.BypassCache(), address.Address(strings.Clone(string(owner))))
	if err == nil {
		s.states.Put(tx, owner.Local(), current)
	}
	return current, err
}

func rebuildState(reader store.Reader, owner address.Address) (*state, error) {
	current, err := loadCheckpoint(reader, owner)
	if err != nil {
		return nil, err
	}
	err = current.scanMessages(reader, current.checkpointUID, func(message Message) (bool, error) {
		current.nextUID = message.UID + 1
		current.addTotals(message, 1)
		return true, nil
	})
	return current, err
}

// loadCheckpoint returns the state row alone.
func loadCheckpoint(reader store.Reader, owner address.Address) (*state, error) {
	value, found, err := reader.Get(buildOwnerKey(tableStates, owner))
	if err != nil {
		return nil, err
	}
	if !found {
		return &state{owner: owner, firstUID: 1, nextUID: 1, checkpointUID: 1}, nil
	}
	return decodeState(owner, value)
}

func decodeState(owner address.Address, value []byte) (*state, error) {
	row := store.NewDecoder(value, 1)
	result := &state{
		owner: owner, firstUID: uint32(row.ReadUint()), nextUID: uint32(row.ReadUint()), checkpointUID: uint32(row.ReadUint()),
		messageCount: int(row.ReadUint()), chatBytes: row.ReadInt(), updateBytes: row.ReadInt(), isDraining: row.ReadBool(),
	}
	for range row.ReadCount() {
		result.devices = append(result.devices, Device{ID: row.ReadString(), Cursor: uint32(row.ReadUint()), LastSeen: row.ReadTime()})
	}
	for range row.ReadCount() {
		result.unlinkedDevices = append(result.unlinkedDevices, row.ReadString())
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read mailbox state: %w", err)
	}
	return result, nil
}

func (current *state) encode() []byte {
	row := store.NewEncoder(1).PutUint(uint64(current.firstUID)).PutUint(uint64(current.nextUID)).PutUint(uint64(current.checkpointUID)).
		PutUint(uint64(current.messageCount)).PutInt(current.chatBytes).PutInt(current.updateBytes).PutBool(current.isDraining).
		PutUint(uint64(len(current.devices)))
	for _, device := range current.devices {
		row.PutString(device.ID).PutUint(uint64(device.Cursor)).PutTime(device.LastSeen)
	}
	row.PutUint(uint64(len(current.unlinkedDevices)))
	for _, deviceID := range current.unlinkedDevices {
		row.PutString(deviceID)
	}
	return row.Bytes()
}

// saveState writes current, and notifies the mailbox's watchers on commit.
func (s *Service) saveState(tx *store.Tx, current *state) {
	if current.messageCount == 0 {
		current.firstUID = current.nextUID
	}
	current.writeCheckpoint(tx)
	s.states.Put(tx, current.owner.Local(), current) // It may have been evicted and rebuilt.
	tx.OnCommit(func() { s.watchers.notify(ChangeRemoval, current.owner) })
}

func (current *state) writeCheckpoint(tx *store.Tx) {
	current.checkpointUID = current.nextUID
	tx.Set(buildOwnerKey(tableStates, current.owner), current.encode())
}

// appendMessage writes message, whose UID is nextUID.
func (current *state) appendMessage(tx *store.Tx, message Message) error {
	putMessage(tx, current.owner, message)
	current.nextUID++
	err := current.addUsage(tx, message, 1)
	if current.nextUID-current.checkpointUID >= checkpointInterval {
		current.writeCheckpoint(tx)
	}
	return err
}

func (current *state) addTotals(message Message, sign int64) {
	current.messageCount += int(sign)
	if message.Class == envelope.Chat {
		current.chatBytes += sign * message.Size
	} else {
		current.updateBytes += sign * message.Size
	}
}

// addUsage counts message in (sign 1) or out (sign -1).
func (current *state) addUsage(tx *store.Tx, message Message, sign int64) error {
	current.addTotals(message, sign)
	if message.chargedSource == "" {
		return nil
	}
	key := buildOwnerKey(tableSourceUsage, current.owner).AppendString(message.chargedSource)
	usage, err := store.GetUint(tx, key)
	tx.SetUint(key, uint64(int64(usage)+sign*message.Size))
	return err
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
