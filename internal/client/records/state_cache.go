package records

import (
	"encoding/json"
	"fmt"
	"maps"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
)

// LoadSharedState returns the account state, which the caller must not modify.
func LoadSharedState(tx *store.Tx) (*account.State, error) {
	state, _, err := loadSharedState(tx)
	return state, err
}

func loadSharedState(tx *store.Tx) (_ *account.State, encoded []byte, _ error) {
	encoded, err := tx.RequireState(accountStateName, accountStateFormat)
	if err != nil {
		return nil, nil, err
	}
	state, err := store.DecodeShared(tx, accountStateName, encoded, account.Parse)
	return state, encoded, err
}

// loadProgress returns a value that the caller may modify.
func loadProgress(tx *store.Tx) (progress announce.Progress, encoded []byte, err error) {
	if encoded, err = tx.RequireState(progressStateName, accountStateFormat); err != nil {
		return progress, nil, err
	}
	progress, err = store.DecodeShared(tx, progressStateName, encoded, func(encoded []byte) (decoded announce.Progress, err error) {
		if err = json.Unmarshal(encoded, &decoded); err != nil {
			err = fmt.Errorf("decode account progress: %w", err)
		}
		return decoded, err
	})
	progress.Copies, progress.Locators, progress.Drains = maps.Clone(progress.Copies), maps.Clone(progress.Locators), maps.Clone(progress.Drains)
	return progress, encoded, err
}
