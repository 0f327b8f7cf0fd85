package move

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
)

func TestRequestIsRepeatedOnlyWhileTheRelayIsOverloaded(t *testing.T) {
	refusedDial := fmt.Errorf("connect: %w", network.ErrOverloaded)
	busy := &api.Error{Code: api.CodeRateLimited, RetryAfter: api.Duration(10 * time.Second)}
	for _, test := range []struct {
		failure       error
		duration      time.Duration
		expected      error
		expectedCount int
	}{
		{refusedDial, time.Minute, nil, 61},
		{refusedDial, time.Hour, network.ErrOverloaded, 301},
		{busy, time.Minute, nil, 7},
		{io.EOF, time.Minute, io.EOF, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			service, start, count := &Service{Profile: &profile.Profile{Clock: clock.System()}}, time.Now(), 0
			err := service.repeatWhileOverloaded(t.Context(), func() error {
				if count++; time.Since(start) < test.duration {
					return test.failure
				}
				return nil
			})
			if !errors.Is(err, test.expected) || count != test.expectedCount || time.Since(start) > maxOverloadWait {
				t.Errorf("%+v: the result is %v after %d requests in %v", test, err, count, time.Since(start))
			}
		})
	}
}
