package eventlog

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

func TestIDsGrowWhateverTheClockDoes(t *testing.T) {
	start := time.UnixMilli(1_000_000)
	runTransaction(t, func(tx *store.Tx) error {
		if err := Append(tx, types.ChangeSaved{}, start); !errors.Is(err, ErrDisabled) {
			t.Errorf("Append before Enable returned %v, expected ErrDisabled", err)
		}
		err := Enable(tx, start)
		for _, step := range []struct {
			clockOffset time.Duration
			expectedID  int64
		}{{0, 1_000_000}, {0, 1_000_001}, {-time.Minute, 1_000_002}, {time.Second, 1_001_000}} {
			step.expectedID = step.expectedID*logNumberCount + start.UnixMicro()%logNumberCount
			err = errors.Join(err, Append(tx, types.ChangeSaved{Version: 7}, start.Add(step.clockOffset)))
			events, listErr := List(tx, 0, 10, nil)
			if len(events) != 1 || events[0].ID != step.expectedID || events[0].Event.(types.ChangeSaved).Version != 7 {
				t.Errorf("events at clock offset %v are %+v, expected one with ID %d and version 7", step.clockOffset, events, step.expectedID)
			}
			err = errors.Join(err, listErr, Acknowledge(tx, step.expectedID))
		}
		return err
	})
}

func TestFullLogDropsItsOldestEventsAndSaysSo(t *testing.T) {
	defer func(original int) { maxEventCount = original }(maxEventCount)
	maxEventCount = 3
	runTransaction(t, func(tx *store.Tx) error {
		err := Enable(tx, time.UnixMilli(0)) // The number of this log is 0.
		appendEvents := func(ids ...int64) {
			for _, id := range ids {
				err = errors.Join(err, Append(tx, types.ChangeSaved{}, time.UnixMilli(id)))
			}
		}
		expectEvents := func(afterID int64, expected string) {
			t.Helper()
			events, listErr := List(tx, afterID*logNumberCount, 10, nil)
			var actual []string
			for _, logged := range events {
				actual = append(actual, fmt.Sprint(logged.ID/logNumberCount, " ", reflect.TypeOf(logged.Event).Name()))
			}
			if listErr != nil || strings.Join(actual, ", ") != expected {
				t.Errorf("events after %d are %q with error %v, expected %q", afterID, actual, listErr, expected)
			}
		}
		appendEvents(10, 20, 30)
		expectEvents(0, "10 ChangeSaved, 20 ChangeSaved, 30 ChangeSaved")
		appendEvents(40, 50)
		expectEvents(0, "30 EventsDropped, 40 ChangeSaved, 50 ChangeSaved")
		expectEvents(20, "30 EventsDropped, 40 ChangeSaved, 50 ChangeSaved")
		expectEvents(30, "40 ChangeSaved, 50 ChangeSaved")
		err = errors.Join(err, Acknowledge(tx, 20*logNumberCount))
		expectEvents(0, "30 EventsDropped, 40 ChangeSaved, 50 ChangeSaved")
		err = errors.Join(err, Acknowledge(tx, 40*logNumberCount))
		appendEvents(60, 70)
		expectEvents(0, "50 ChangeSaved, 60 ChangeSaved, 70 ChangeSaved")
		return err
	})
}

func TestPositionInAnEarlierLogIsRefused(t *testing.T) {
	runTransaction(t, func(tx *store.Tx) error {
		err := errors.Join(
			Enable(tx, time.UnixMilli(1)), Append(tx, types.ChangeSaved{}, time.UnixMilli(10)), Disable(tx),
			Enable(tx, time.UnixMilli(20)), Append(tx, types.ChangeSaved{}, time.UnixMilli(30)),
		)
		if events, err := List(tx, 10*logNumberCount+1000, 10, nil); !errors.Is(err, ErrNotFound) {
			t.Errorf("events after 10 are %+v with error %v, expected ErrNotFound", events, err)
		}
		return err
	})
}

func TestPositionInTheLogOfAnotherDeviceIsRefused(t *testing.T) {
	// The logs start at different times, and get their events at the same times.
	fillLog := func(tx *store.Tx, startedAt time.Time) []types.LoggedEvent {
		require.NoError(t, errors.Join(Enable(tx, startedAt), Append(tx, types.ChangeSaved{}, time.UnixMilli(10)),
			Append(tx, types.ChangeSaved{}, time.UnixMilli(20)), Append(tx, types.ChangeSaved{}, time.UnixMilli(30))))
		events, err := List(tx, 0, 10, nil)
		require.NoError(t, err)
		return events
	}
	var foreignID int64
	runTransaction(t, func(tx *store.Tx) error {
		foreignID = fillLog(tx, time.UnixMilli(1))[1].ID
		return nil
	})
	runTransaction(t, func(tx *store.Tx) error {
		fillLog(tx, time.UnixMilli(2))
		_, err := List(tx, foreignID, 10, nil)
		require.ErrorIs(t, err, ErrNotFound)
		require.ErrorIs(t, Acknowledge(tx, foreignID), ErrNotFound)
		return nil
	})
}

func TestLogOfAnEarlierReleaseKeepsItsPositions(t *testing.T) {
	const start = 1_800_000_000_000 // Its IDs are Unix milliseconds.
	runTransaction(t, func(tx *store.Tx) error {
		require.NoError(t, errors.Join(putAcknowledgedID(tx, start), writeEvent(start+5, types.ChangeSaved{}, tx.InsertEvent),
			writeEvent(start+9, types.ChangeSaved{}, tx.InsertEvent), Append(tx, types.ChangeSaved{}, time.UnixMilli(start+20))))
		for afterID, expectedCount := range map[int64]int{start: 3, start + 5: 2, start + 9: 1} {
			events, err := List(tx, afterID, 10, nil)
			require.NoError(t, err)
			require.Len(t, events, expectedCount)
		}
		_, err := List(tx, start+6, 10, nil)
		require.ErrorIs(t, err, ErrNotFound)
		return Acknowledge(tx, start+5)
	})
}

// runTransaction calls body on a new store.
func runTransaction(t *testing.T, body func(*store.Tx) error) {
	t.Helper()
	created, err := store.Create(t.Context(), t.TempDir(), body)
	if err != nil {
		t.Fatal(err)
	}
	if err := created.Close(); err != nil {
		t.Fatal(err)
	}
}
