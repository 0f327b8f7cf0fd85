package engine

import (
	"context"
	"io"

	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/profile"
)

// Restore creates a profile in directory from the output of Backup.
func Restore(ctx context.Context, directory string, backup io.Reader, restoreOptions devices.RestoreOptions, options profile.Options) (*Client, error) {
	c := newClient(options)
	if err := c.Devices.Restore(ctx, directory, backup, restoreOptions, c.Siblings.RequestComparison); err != nil {
		return nil, err
	}
	return c, nil
}
