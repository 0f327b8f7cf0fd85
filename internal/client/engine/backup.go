package engine

import (
	"context"
	"errors"
	"io"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Backup is the method of package client, which copies no expired message.
func (c *Client) Backup(ctx context.Context, path, passphrase string) error {
	c.eraseExpiredMessages(ctx)
	return c.Devices.Backup(ctx, path, passphrase)
}

// Restore creates a profile in directory from the output of Backup.
func Restore(ctx context.Context, directory string, backup io.Reader, restoreOptions types.RestoreOptions, options types.Options) (*Client, error) {
	c := newClient(options)
	prepare := func(tx *store.Tx) error {
		return errors.Join(c.Siblings.RequestComparison(tx), locate.RequestAllLookups(tx),
			profile.SaveJSONState(tx, noticeRecoveryStateName, noticeRecovery{IsRestored: true}))
	}
	if err := c.Devices.Restore(ctx, directory, backup, restoreOptions, prepare); err != nil {
		return nil, err
	}
	return c, nil
}
