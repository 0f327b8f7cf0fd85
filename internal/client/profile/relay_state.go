package profile

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/store"
)

// RecordRelayResult notes whether the relay of owner has answered a request. It
// writes only if that is news, and does nothing once ctx has ended.
func (c *Profile) RecordRelayResult(ctx context.Context, owner Address, failure error) error {
	state, err := Read(c, func(tx *store.Tx) (store.RelayState, error) { return tx.GetRelayState(owner) })
	if err != nil || ctx.Err() != nil || state.FailingSince.IsZero() == (failure == nil) {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := tx.GetRelayState(owner)
		if state.FailingSince, state.Problem = (time.Time{}), ""; failure != nil {
			state.FailingSince, state.Problem = c.Clock.Now(), failure.Error()
			tx.NotifyWatcher() // The relay may hold updates, or have the mailboxes that got them.
		}
		return errors.Join(err, tx.PutRelayState(owner, state))
	})
}
