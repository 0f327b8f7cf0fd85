package client

import (
	"context"
	"io"

	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/engine"
)

// MaxDevices is the greatest number of linked devices, link files included.
const MaxDevices = devices.MaxDevices

var (
	// ErrDeviceRemoved means that another device has removed this one.
	ErrDeviceRemoved = devices.ErrDeviceRemoved
	// ErrDeviceNotFound means that no linked device matches a query.
	ErrDeviceNotFound = devices.ErrDeviceNotFound
)

// ImportDevice creates a profile in directory from the output of ExportDevice.
// deviceName is for ListDevices. It works without a network: Sync or Run then
// introduces the device to its relays and siblings.
//
// Each import of one file creates a device of its own, but only the first is sure
// to get the mail that arrived between the export and the import.
func ImportDevice(ctx context.Context, directory string, linkFile io.Reader, deviceName string, options Options) (*Client, error) {
	return newClient(engine.ImportDevice(ctx, directory, linkFile, deviceName, options))
}

var (
	// ErrNotBackup means that a file is not the output of Client.Backup.
	ErrNotBackup = devices.ErrNotBackup
	// ErrWrongPassphrase means that the passphrase does not open a backup.
	ErrWrongPassphrase = devices.ErrWrongPassphrase
)

// ListDevices returns the linked devices, oldest first, as of the last Sync.
func (c *Client) ListDevices() ([]Device, error) {
	return c.device.ListDevices()
}

// ExportDevice writes a link file, from which ImportDevice creates another device.
// The file holds the secret key, the passwords and all messages, unencrypted, and
// only the user can read it. It replaces only an empty file or an earlier link file.
//
// The relays keep all later mail for the new device, until it is imported or its
// reservation is removed with RemoveDevice.
func (c *Client) ExportDevice(ctx context.Context, path string) error {
	return c.device.ExportDevice(ctx, path)
}

// RemoveDevice unlinks the device that query names, by ID, by the start of its ID
// or by name, so that the relays keep no more mail for it. The device stops when
// it learns of this, but it still holds the key: removal does not lock out a thief.
func (c *Client) RemoveDevice(ctx context.Context, query string) (Device, error) {
	return c.device.RemoveDevice(ctx, query)
}

// Backup writes a copy of the profile to path, encrypted with passphrase. It replaces
// only an empty file or an earlier backup.
func (c *Client) Backup(ctx context.Context, path, passphrase string) error {
	return c.device.Backup(ctx, path, passphrase)
}
