// Package hedge runs one request against several equivalent servers, so that a
// server that hangs costs a short delay instead of a timeout.
package hedge

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrNoCandidate means that Do was called without candidates.
var ErrNoCandidate = errors.New("no server to ask")

// Do calls request for the candidates in order, and returns the first success. It
// starts the next candidate when a request fails, or when the last one has run for
// delay. Several requests can take effect, so they must be idempotent.
//
// The other requests are cancelled, and have returned when Do does. If all fail, Do
// returns their joined errors.
func Do[Candidate, Result any](ctx context.Context, delay time.Duration, candidates []Candidate, request func(context.Context, Candidate) (Result, error)) (result Result, err error) {
	if len(candidates) == 0 {
		return result, ErrNoCandidate
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type response struct {
		result Result
		err    error
	}
	responses := make(chan response, len(candidates))
	var failures []error
	for startedCount := 0; len(failures) < len(candidates); {
		var timeout <-chan time.Time
		if startedCount < len(candidates) {
			candidate := candidates[startedCount]
			startedCount++
			requests.Go(func() {
				result, err := request(ctx, candidate)
				responses <- response{result, err}
			})
			timeout = time.After(delay)
		}
		select {
		case <-timeout:
		case finished := <-responses:
			if finished.err == nil {
				return finished.result, nil
			}
			failures = append(failures, finished.err)
		}
	}
	return result, errors.Join(failures...)
}
