package records

import (
	"bytes"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/store"
)

// parsedState is an account state with its stored form.
type parsedState struct {
	encoded []byte
	state   *account.State
}

// LoadSharedState returns the account state, which the caller must not modify. It is for callers
// that run once per mailbox, and parses the state only if that has changed.
func (c *Service) LoadSharedState(tx *store.Tx) (*account.State, error) {
	encoded, err := tx.RequireState(accountStateName, accountStateFormat)
	if err != nil {
		return nil, err
	}
	if last := c.lastState.Load(); last != nil && bytes.Equal(last.encoded, encoded) {
		return last.state, nil
	}
	state, err := account.Parse(encoded)
	if err == nil {
		c.lastState.Store(&parsedState{encoded, state})
	}
	return state, err
}
