package mailbox

import (
	"fmt"
	"math"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// state is the row that summarizes one mailbox. A mailbox that never changed
// has none.
type state struct {
	owner address.Address
	// firstUID is a lower bound of all UIDs. Scans start there, to skip the
	// tombstones of deleted messages.
	firstUID     uint32
	nextUID      uint32
	messageCount int
	chatBytes    int64
	updateBytes  int64
	devices      []Device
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

func loadState(reader store.Reader, owner address.Address) (*state, error) {
	value, found, err := reader.Get(buildOwnerKey(tableStates, owner))
	if err != nil {
		return nil, err
	}
	if !found {
		return &state{owner: owner, firstUID: 1, nextUID: 1}, nil
	}
	row := store.NewDecoder(value, 1)
	result := &state{
		owner: owner, firstUID: uint32(row.ReadUint()), nextUID: uint32(row.ReadUint()),
		messageCount: int(row.ReadUint()), chatBytes: row.ReadInt(), updateBytes: row.ReadInt(),
	}
	for range row.ReadCount() {
		result.devices = append(result.devices, Device{ID: row.ReadString(), Cursor: uint32(row.ReadUint()), LastSeen: row.ReadTime()})
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read mailbox state: %w", err)
	}
	return result, nil
}

// saveState writes current, and notifies the mailbox's watchers on commit.
func (s *Service) saveState(tx *store.Tx, current *state) {
	if current.messageCount == 0 {
		current.firstUID = current.nextUID
	}
	row := store.NewEncoder(1).PutUint(uint64(current.firstUID)).PutUint(uint64(current.nextUID)).
		PutUint(uint64(current.messageCount)).PutInt(current.chatBytes).PutInt(current.updateBytes).
		PutUint(uint64(len(current.devices)))
	for _, device := range current.devices {
		row.PutString(device.ID).PutUint(uint64(device.Cursor)).PutTime(device.LastSeen)
	}
	tx.Set(buildOwnerKey(tableStates, current.owner), row.Bytes())
	tx.OnCommit(func() { s.watchers.notify(current.owner) })
}

// addUsage counts message in (sign 1) or out (sign -1).
func (current *state) addUsage(tx *store.Tx, message Message, sign int64) error {
	current.messageCount += int(sign)
	if message.Class == envelope.Chat {
		current.chatBytes += sign * message.Size
		return nil
	}
	current.updateBytes += sign * message.Size
	if message.chargedSource == "" {
		return nil
	}
	key := buildOwnerKey(tableSourceUsage, current.owner).AppendString(message.chargedSource)
	usage, err := store.GetUint(tx, key)
	tx.SetUint(key, uint64(int64(usage)+sign*message.Size))
	return err
}

// getLowestCursor returns the UID above which some linked device lacks mail.
func (current *state) getLowestCursor() uint32 {
	lowest := uint32(math.MaxUint32)
	for _, device := range current.devices {
		lowest = min(lowest, device.Cursor)
	}
	return lowest
}
