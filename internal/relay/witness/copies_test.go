package witness

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
)

// Each witness is down for one version, so one of them keeps an outdated value.
func TestCopyGoesToAWitnessThatAnswersAndTheNewestCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		down, records := "", map[string]*record.Record{}
		options := createOptions(t, state{})
		options.KnownRelays, options.Clock = []string{"one.test", "two.test"}, clock.New(clock.Settings{})
		copies := NewCopies(options, func(_ context.Context, operations []api.RecordOperation) []api.RecordResult {
			mutex.Lock()
			defer mutex.Unlock()
			results := make([]api.RecordResult, len(operations))
			for index, operation := range operations {
				if operation.Relay == down {
					results[index].Error = api.Errorf(api.CodeUnavailable, "no answer")
				} else if operation.Write != nil {
					records[operation.Relay] = operation.Write
				} else {
					results[index].Record = records[operation.Relay]
				}
			}
			return results
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go copies.Run(ctx)
		for _, domain := range append(options.KnownRelays, "") {
			mutex.Lock()
			down = domain
			mutex.Unlock()
			expectedErr, expected := error(nil), "without two.test"
			if domain != "" {
				expectedErr, expected = ErrNoAnswer, "without "+domain
				copies.Put("name", []byte(expected))
			}
			time.Sleep(time.Minute)
			if values, err := copies.Get(ctx, "name"); string(values[0]) != expected || !errors.Is(err, expectedErr) || copies.CountPending() != 0 {
				t.Errorf("Get returned %q and %v with %d pending values, expected %q, %v and 0", values[0], err, copies.CountPending(), expected, expectedErr)
			}
		}
	})
}
