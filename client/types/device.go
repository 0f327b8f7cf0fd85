package types

import (
	"time"

	"example.org/vostok/internal/api"
)

// DeviceID identifies one of the user's devices. It is a string.
type DeviceID = api.ID

// Device is an installation that shares the user's key and mailboxes.
type Device struct {
	ID       DeviceID  `json:"id"`
	Name     string    `json:"name"`
	LinkedAt time.Time `json:"linked_at"`
	// Current is true for the device of this profile.
	Current bool `json:"current"`
	// Reserved is true for a link file that no device is known to have imported.
	Reserved bool `json:"reserved"`
}

// RestoreOptions have the passphrase of a backup, and modify Restore.
type RestoreOptions struct {
	Passphrase string
	// DeviceName is for ListDevices. The default is that of the original device.
	DeviceName string
	// KeepOriginal leaves the device that wrote the backup linked. Otherwise it is
	// removed, so that the relays do not fill up with mail for it.
	KeepOriginal bool
}
