package client

import (
	"encoding/json"
	"fmt"

	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/store"
)

const (
	trackerStateName   = "lookup_tracker"
	trackerStateFormat = 1
)

func loadTracker(tx *store.Tx) (*lookup.Tracker, error) {
	var tracker lookup.Tracker
	state, found, err := tx.GetState(trackerStateName)
	// Another format is dropped, because the tracker can be rebuilt.
	if err != nil || !found || state.Format != trackerStateFormat {
		return &tracker, err
	}
	if err := json.Unmarshal(state.Value, &tracker); err != nil {
		return nil, fmt.Errorf("decode lookup state: %w", err)
	}
	return &tracker, nil
}
