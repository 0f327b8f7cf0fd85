package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

type server struct {
	name    string
	latency time.Duration
	err     error
}

func askServer(ctx context.Context, s server) (string, error) {
	select {
	case <-time.After(s.latency):
		return s.name, s.err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func TestDo(t *testing.T) {
	failure := errors.New("failure")
	for name, test := range map[string]struct {
		servers         []server
		expectedName    string
		expectedErr     error
		expectedElapsed time.Duration
	}{
		"first answers":      {[]server{{"a", time.Second, nil}, {"b", 0, nil}}, "a", nil, time.Second},
		"first hangs":        {[]server{{"a", time.Hour, nil}, {"b", time.Second, nil}}, "b", nil, 3 * time.Second},
		"first fails":        {[]server{{"a", 0, failure}, {"b", time.Second, nil}}, "b", nil, time.Second},
		"slow first is kept": {[]server{{"a", time.Minute, nil}, {"b", 0, failure}}, "a", nil, time.Minute},
		"all fail":           {[]server{{"a", 0, failure}, {"b", time.Second, failure}}, "", failure, time.Second},
		"no candidate":       {nil, "", ErrNoCandidate, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				result, err := Do(t.Context(), 2*time.Second, test.servers, askServer)
				if result != test.expectedName || !errors.Is(err, test.expectedErr) || time.Since(start) != test.expectedElapsed {
					t.Errorf("Do returned %q, %v after %v, expected %q, %v after %v", result, err, time.Since(start), test.expectedName, test.expectedErr, test.expectedElapsed)
				}
			})
		})
	}
}
