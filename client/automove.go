package client

import (
	"context"

	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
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

// AutoMove describes the automatic replacement of one address.
type AutoMove = automove.Move

// AutoMoveState says how far an automatic move has come.
type AutoMoveState = automove.State

// The values of AutoMoveState.
const (
	// AutoMoveStatePlanned means that the first device that is online from AutoMove.At on makes the move.
	AutoMoveStatePlanned = automove.StatePlanned
	// AutoMoveStateNoTarget means that the user's operators have named no relay that can be selected.
	AutoMoveStateNoTarget = automove.StateNoTarget
	// AutoMoveStateDone means that the address is replaced.
	AutoMoveStateDone = automove.StateDone
)

// AutoMoveCause says why an address is replaced.
type AutoMoveCause = automove.Cause

// The values of AutoMoveCause.
const (
	// AutoMoveCauseShutdown means that the relay has announced a closing date.
	AutoMoveCauseShutdown = automove.CauseShutdown
	// AutoMoveCauseOutage means that neither the device nor a partner reaches the relay.
	AutoMoveCauseOutage = automove.CauseOutage
)

// AutoMovePlanned is the event for an automatic move that is planned or lacks a target. It is
// repeated for each open Client, and when the time changes.
type AutoMovePlanned = automove.Planned

// AddressReplaced is the event for an automatic move, whichever device has made it.
type AddressReplaced = records.AddressReplaced

// AutoMoveOptions are the timers of automatic moves. Zero fields take their defaults.
type AutoMoveOptions = profile.AutoMoveOptions
