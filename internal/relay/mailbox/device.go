package mailbox

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// Limits on linked devices.
const (
	MaxDevices        = 32
	MaxDeviceIDLength = 64
)

// ErrInvalidDevice matches the errors of SetDeviceCursor that the request
// caused. Their text is safe to show to the peer.
var ErrInvalidDevice = errors.New("invalid device")

const (
	devicesVersion = 3
	// devicesWithCursorVersion appends state.removedCursor.
	devicesWithCursorVersion = 4
)

// Device is a linked device's position in a mailbox.
type Device struct {
	ID string
	// Cursor is the UID up to which the device has stored every message.
	Cursor uint32
	// LastSeen is the time of the latest link or acknowledgement, on the expiry clock.
	LastSeen time.Time
}

// state is a mailbox's complete header, and its row of devices.
type state struct {
	handle
	devices []Device
	// unlinkedDevices are the latest MaxDevices that were removed or idle.
	unlinkedDevices []string
	// removedCursor is the greatest cursor of a removed device.
	removedCursor uint32
}

func (s *Service) loadState(reader store.Reader, owner address.Address) (*state, error) {
	opened, err := s.openMailbox(reader, owner)
	if err != nil {
		return nil, err
	}
	return loadDevices(reader, opened)
}

// loadDevices does not use the header of opened, which may be nil.
func loadDevices(reader store.Reader, opened handle) (*state, error) {
	current := &state{handle: opened}
	value, found, err := reader.Get(buildOwnerKey(tableDevices, opened.owner))
	if err != nil || !found {
		return current, err
	}
	version := store.SelectVersion(value, devicesVersion, devicesWithCursorVersion)
	row := store.NewDecoder(value, version)
	if current.readDevices(row); version == devicesWithCursorVersion {
		current.removedCursor = uint32(row.ReadUint())
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read the devices of a mailbox: %w", err)
	}
	return current, nil
}

func (current *state) readDevices(row *store.Decoder) {
	for range row.ReadCount() {
		current.devices = append(current.devices, Device{ID: row.ReadString(), Cursor: uint32(row.ReadUint()), LastSeen: row.ReadTime()})
	}
	for range row.ReadCount() {
		current.unlinkedDevices = append(current.unlinkedDevices, row.ReadString())
	}
}

func (current *state) putDevices(tx *store.Tx) {
	if len(current.devices)+len(current.unlinkedDevices) == 0 {
		tx.Delete(buildOwnerKey(tableDevices, current.owner))
		return
	}
	row := store.NewEncoder(devicesWithCursorVersion).PutUint(uint64(len(current.devices)))
	for _, device := range current.devices {
		row.PutString(device.ID).PutUint(uint64(device.Cursor)).PutTime(device.LastSeen)
	}
	row.PutUint(uint64(len(current.unlinkedDevices)))
	for _, deviceID := range current.unlinkedDevices {
		row.PutString(deviceID)
	}
	tx.Set(buildOwnerKey(tableDevices, current.owner), row.PutUint(uint64(current.removedCursor)).Bytes())
}

// SetDeviceCursor links the device if it is new, records that it has stored
// every message up to and including uid, and deletes the mail that all linked
// devices have. A cursor never moves backwards.
//
// If uidValidity is not the mailbox's (zero never is), or if uid was never
// assigned, the device has seen a different history of the mailbox. The call
// then links the device and acknowledges nothing.
func (s *Service) SetDeviceCursor(tx *store.Tx, owner address.Address, deviceID string, uidValidity, uid uint32) error {
	if deviceID == "" || len(deviceID) > MaxDeviceIDLength {
		return fmt.Errorf("%w: the ID has %d bytes, expected 1 to %d", ErrInvalidDevice, len(deviceID), MaxDeviceIDLength)
	}
	status, err := s.GetStatus(tx, owner)
	if err != nil {
		return err
	}
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	index := current.findDevice(deviceID)
	if index < 0 {
		if index = len(current.devices); index >= MaxDevices {
			return fmt.Errorf("%w: the account already has %d devices, which is the limit", ErrInvalidDevice, MaxDevices)
		}
		current.devices = append(current.devices, Device{ID: deviceID})
		current.unlinkedDevices = slices.DeleteFunc(current.unlinkedDevices, func(id string) bool { return id == deviceID })
	}
	device := &current.devices[index]
	device.LastSeen = s.expiryClock.Now()
	if uidValidity == status.UIDValidity && uid < status.NextUID {
		device.Cursor = max(device.Cursor, uid)
	}
	return s.saveDevices(tx, current)
}

// LinkDevice links a device on behalf of its sibling. That is no sign of life: it
// changes nothing for a device that is linked, or was unlinked.
func (s *Service) LinkDevice(tx *store.Tx, owner address.Address, deviceID string) error {
	current, err := s.loadState(tx, owner)
	if err != nil || slices.Contains(current.unlinkedDevices, deviceID) || current.findDevice(deviceID) >= 0 {
		return err
	}
	return s.SetDeviceCursor(tx, owner, deviceID, 0, 0)
}

// RemoveDevice unlinks a device, and deletes the mail that only it lacked.
// Removing the last device deletes nothing. An unknown device is no error.
func (s *Service) RemoveDevice(tx *store.Tx, owner address.Address, deviceID string) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	if index := current.findDevice(deviceID); index >= 0 {
		current.removedCursor = max(current.removedCursor, current.devices[index].Cursor)
		current.devices = slices.Delete(current.devices, index, index+1)
	}
	current.recordUnlink(deviceID)
	return s.saveDevices(tx, current)
}

// findDevice returns the index of a linked device, or -1.
func (current *state) findDevice(deviceID string) int {
	return slices.IndexFunc(current.devices, func(device Device) bool { return device.ID == deviceID })
}

// recordUnlink keeps a sibling with an outdated device list from linking deviceID again.
func (current *state) recordUnlink(deviceID string) {
	if len(deviceID) <= MaxDeviceIDLength && !slices.Contains(current.unlinkedDevices, deviceID) {
		current.unlinkedDevices = append(current.unlinkedDevices[max(0, len(current.unlinkedDevices)+1-MaxDevices):], deviceID)
	}
}

// ListDevices returns the devices linked to owner's mailbox.
func (s *Service) ListDevices(reader store.Reader, owner address.Address) ([]Device, error) {
	current, err := loadDevices(reader, handle{owner: owner})
	if err != nil {
		return nil, err
	}
	return current.devices, nil
}

// GetHighestCursor returns the greatest UID that a linked or removed device has acknowledged.
func (s *Service) GetHighestCursor(reader store.Reader, owner address.Address) (uint32, error) {
	current, err := loadDevices(reader, handle{owner: owner})
	if err != nil {
		return 0, err
	}
	highest := current.removedCursor
	for _, device := range current.devices {
		highest = max(highest, device.Cursor)
	}
	return highest, nil
}

// saveDevices deletes the mail that every linked device has, and saves current.
func (s *Service) saveDevices(tx *store.Tx, current *state) error {
	current.putDevices(tx)
	_, err := s.applyAcknowledgements(tx, current)
	return err
}

// applyAcknowledgements adds the mail that every linked device has to the fetched index, and then
// deletes it unless the mailbox drains. It leaves what exceeds one step to runCleanups.
func (s *Service) applyAcknowledgements(tx *store.Tx, current *state) (hasMore bool, err error) {
	hasUnindexedMail, err := s.indexAcknowledgedMail(tx, current)
	if err != nil {
		return false, err
	}
	if hasUnindexedMail {
		s.scheduleCleanup(tx, current.owner)
	}
	hasMore, err = s.deleteThrough(tx, current.handle, min(current.getAcknowledgedUID(), current.indexedUID))
	return hasMore || hasUnindexedMail, err
}

// getAcknowledgedUID returns the UID up to which the devices allow a deletion.
func (current *state) getAcknowledgedUID() uint32 {
	if len(current.devices) == 0 {
		return 0
	}
	return current.getLowestCursor()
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
