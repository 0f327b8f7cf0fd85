package client

import (
	"context"
)

// Config has the settings of an account. All of its devices share them.
type Config struct {
	// AutoMove lets Sync and Run replace an address whose relay is closing or dead, with one on a
	// relay that an operator of the user has named. It is on by default.
	AutoMove bool `json:"auto_move"`
}

// GetConfig returns the settings as this device knows them. It does not use the network.
func (c *Client) GetConfig() (Config, error) {
	isOn, err := c.device.IsAutoMoveOn()
	return Config{AutoMove: isOn}, err
}

// SetAutoMove sets Config.AutoMove for all devices. isShared is false if the setting is saved, but
// reaches the other devices only after the next Sync or Run.
func (c *Client) SetAutoMove(ctx context.Context, isOn bool) (isShared bool, err error) {
	return c.device.SetAutoMove(ctx, isOn)
}

// ListAutoMoves returns the automatic moves whose old addresses still drain, and then those that
// are planned or lack a target. It does not use the network.
func (c *Client) ListAutoMoves() ([]AutoMove, error) { return c.device.ListAutoMoves() }
