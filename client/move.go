package client

import (
	"context"
	"io"

	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/engine"
)

// ErrNotDraining means that ForgetAddress was given an address that is not draining.
var ErrNotDraining = drains.ErrNotDraining

// Restore creates a profile in directory from the output of Client.Backup. It is a new
// device, which replaces the one that wrote the backup. Sync or Run then brings the
// account's present addresses, the waiting mail, and what siblings have stored since.
func Restore(ctx context.Context, directory string, backup io.Reader, restoreOptions RestoreOptions, options Options) (*Client, error) {
	return newClient(engine.Restore(ctx, directory, backup, restoreOptions, options))
}

// Move replaces the current addresses with one on relay, which is a domain, a
// URL or a dcaccount: link. The old addresses drain, and every eligible contact
// gets an update. If a current address is on relay already, Move keeps it, so
// it is safe to repeat.
//
// An error means that nothing changed. Once the profile or the account record has the
// change, a later failure is reported in the result, and Sync or Run finishes the work.
func (c *Client) Move(ctx context.Context, relay string, options MoveOptions) (ChangeResult, error) {
	return c.device.Move(ctx, relay, options)
}

// AddAddress adds a new address on relay to the relay list. Errors and the
// result are as for Move.
func (c *Client) AddAddress(ctx context.Context, relay string) (ChangeResult, error) {
	return c.device.AddAddress(ctx, relay)
}

// RemoveAddress removes one of at least two current addresses and starts its
// drain. Errors and the result are as for Move.
func (c *Client) RemoveAddress(ctx context.Context, address string) (ChangeResult, error) {
	return c.device.RemoveAddress(ctx, address)
}

// ForgetAddress makes this device stop fetching a draining address.
func (c *Client) ForgetAddress(ctx context.Context, address string) error {
	return c.device.Drains.ForgetAddress(ctx, address)
}

// GetStatus returns the status. It asks the relays for the progress, and if that
// fails, it reports the failure in Status.Problem and counts every contact as pending
// that is not known to be reached.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return c.device.GetStatus(ctx)
}

// WaitUntilServed advances the newest change until it is in ChangeStateServed
// or ctx ends, and passes each status that it reads to onStatus, unless that is nil. The last one is
// also returned. It has ChangeStateSaved and a Problem if all that remains is the order to forward, at a
// former relay that still fails: that relay may never return.
func (c *Client) WaitUntilServed(ctx context.Context, onStatus func(Status)) (Status, error) {
	return c.device.WaitUntilServed(ctx, onStatus)
}

// ListShutdownNotices returns the notices that this device has fetched from the
// relays of the current addresses. It does not use the network.
func (c *Client) ListShutdownNotices() ([]ShutdownNotice, error) {
	return c.device.ListShutdownNotices()
}

// ListAddresses returns the user's current addresses, newest first. There is
// always at least one.
func (c *Client) ListAddresses() ([]Address, error) {
	return c.device.ListAddresses()
}
