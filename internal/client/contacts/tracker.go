package contacts

import (
	"encoding/json"
	"fmt"

	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/store"
)

// LoadTracker reads the state of the lookups.
func LoadTracker(tx *store.Tx) (*lookup.Tracker, error) {
	var tracker lookup.Tracker
	state, found, err := tx.GetState(TrackerStateName)
	// Another format is dropped, because the tracker can be rebuilt.
	if err != nil || !found || state.Format != TrackerStateFormat {
		return &tracker, err
	}
	if err := json.Unmarshal(state.Value, &tracker); err != nil {
		return nil, fmt.Errorf("decode lookup state: %w", err)
	}
	return &tracker, nil
}

// TrackerStateName names the stored state of the lookups.
const TrackerStateName = "lookup_tracker"

// TrackerStateFormat is the version of that state.
const TrackerStateFormat = 2
