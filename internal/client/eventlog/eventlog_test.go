package eventlog

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

func TestIDsGrowWhateverTheClockDoes(t *testing.T) {
	start := time.UnixMilli(1_000_000)
	created, err := store.Create(t.Context(), t.TempDir(), func(tx *store.Tx) error {
		if err := Append(tx, types.ChangeSaved{}, start); !errors.Is(err, ErrDisabled) {
			t.Errorf("Append before Enable returned %v, expected ErrDisabled", err)
		}
		err := Enable(tx)
		for _, step := range []struct {
			clockOffset time.Duration
			expectedID  int64
		}{{0, 1_000_000}, {0, 1_000_001}, {-time.Minute, 1_000_002}, {time.Second, 1_001_000}} {
			err = errors.Join(err, Append(tx, types.ChangeSaved{Version: 7}, start.Add(step.clockOffset)))
			events, listErr := List(tx, 0, 10, nil)
			if len(events) != 1 || events[0].ID != step.expectedID || events[0].Event.(types.ChangeSaved).Version != 7 {
				t.Errorf("events at clock offset %v are %+v, expected one with ID %d and version 7", step.clockOffset, events, step.expectedID)
			}
			err = errors.Join(err, listErr, Acknowledge(tx, step.expectedID))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := created.Close(); err != nil {
		t.Fatal(err)
	}
}
