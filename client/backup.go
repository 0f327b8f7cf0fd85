package client

import (
	"context"
	"io"

	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/engine"
)

var (
	// ErrNotBackup means that a file is not the output of Client.Backup.
	ErrNotBackup = devices.ErrNotBackup
	// ErrWrongPassphrase means that the passphrase does not open a backup.
	ErrWrongPassphrase = devices.ErrWrongPassphrase
)

// RestoreOptions have the passphrase of a backup, and modify Restore.
type RestoreOptions = devices.RestoreOptions

// Restore creates a profile in directory from the output of Client.Backup. It is a new
// device, which replaces the one that wrote the backup. Sync or Run then brings the
// account's present addresses, the waiting mail, and what siblings have stored since.
func Restore(ctx context.Context, directory string, backup io.Reader, restoreOptions RestoreOptions, options Options) (*Client, error) {
	return engine.Restore(ctx, directory, backup, restoreOptions, options)
}
