package records

import (
	"context"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/stack"
)

const (
	// forwardTimeout bounds what a silent relay adds to an exchange.
	forwardTimeout = 5 * time.Second
	// silentRelayWait replaces it once a request to the relay has timed out.
	silentRelayWait = 500 * time.Millisecond
	// probeInterval is how often an exchange waits forwardTimeout for a silent relay again.
	probeInterval = 15 * time.Second
	// maxSilentRelays bounds the memory of relays that timed out.
	maxSilentRelays = 4096
)

// Exchange runs the validated operations of an account, each on the relay that
// it names, and is the authenticating relay of the writes. Other relays do not learn the account.
func (s *Service) Exchange(ctx context.Context, owner address.Address, operations []api.RecordOperation) ([]api.RecordResult, error) {
	writtenBytes, err := s.admitOperations(owner, operations)
	if err != nil {
		return nil, err
	}
	if areLookups(operations) {
		return s.lookups.lookUp(ctx, owner, operations)
	}
	if slices.ContainsFunc(operations, func(operation api.RecordOperation) bool { return operation.Watch }) {
		return nil, api.Errorf(api.CodeInvalidRequest, "watch needs an exchange in which every operation is a read with is_lookup")
	}
	s.verifyWrites(operations)
	refund := s.chargeWrites(ctx, owner, operations)
	usesSlots := writtenBytes > 0 && s.options.Slots.AddSend(owner.String())
	results := s.runRequests(ctx, operations, splitOperations(operations, math.MaxInt), usesSlots)
	refund(results)
	return results, nil
}

// admitOperations charges the rate limits of owner.
func (s *Service) admitOperations(owner address.Address, operations []api.RecordOperation) (writtenBytes int, _ error) {
	for _, operation := range operations {
		if operation.Write != nil {
			writtenBytes += countChargedBytes(*operation.Write)
		}
	}
	if !s.accountOperations.Allow(owner, len(operations)) {
		return 0, api.Errorf(api.CodeRateLimited, "account has exceeded %d record operations per hour", accountOperationsPerHour)
	}
	if !s.accountBytes.Allow(owner, writtenBytes) {
		return 0, api.Errorf(api.CodeRateLimited, "account has exceeded %d bytes of record writes per day", accountBytesPerDay)
	}
	return writtenBytes, nil
}

// ExchangeBatch is Exchange for any number of the relay's own operations, which must be
// independent of each other, and have valid signatures. Those for one relay share requests and commits.
func (s *Service) ExchangeBatch(ctx context.Context, operations []api.RecordOperation) []api.RecordResult {
	operations = slices.Clone(operations)
	for index := range operations {
		operations[index].IsVerified = operations[index].Write != nil
	}
	return s.runRequests(ctx, operations, splitOperations(operations, peer.MaxSmallBytes), false)
}

// splitOperations returns the indexes of the operations of each request. A request
// is for one relay, and exceeds maxBytes only if it has one operation.
func splitOperations(operations []api.RecordOperation, maxBytes int) (requests [][]int) {
	type openRequest struct{ index, byteCount int }
	open := map[string]openRequest{}
	for index, operation := range operations {
		byteCount := estimateEncodedBytes(operation)
		request, found := open[operation.Relay]
		if !found || len(requests[request.index]) == api.MaxRecordOperations || request.byteCount > maxBytes-byteCount {
			request, requests = openRequest{index: len(requests)}, append(requests, nil)
		}
		requests[request.index] = append(requests[request.index], index)
		open[operation.Relay] = openRequest{request.index, request.byteCount + byteCount}
	}
	return requests
}

// estimateEncodedBytes returns an upper bound of the operation's size in JSON.
func estimateEncodedBytes(operation api.RecordOperation) int {
	const fieldBytes = 320
	if operation.Write == nil {
		return fieldBytes + len(operation.Relay)
	}
	return fieldBytes + len(operation.Relay) + base64.StdEncoding.EncodedLen(len(operation.Write.Ciphertext))
}

// runRequests sends the requests of splitOperations in parallel. With usesSlots, those for
// other relays join the batches for their slots.
func (s *Service) runRequests(ctx context.Context, operations []api.RecordOperation, requests [][]int, usesSlots bool) []api.RecordResult {
	results := make([]api.RecordResult, len(operations))
	var calls, waits []func()
	for _, indexes := range requests {
		domain, part := operations[indexes[0]].Relay, make([]api.RecordOperation, len(indexes))
		for partIndex, index := range indexes {
			part[partIndex] = operations[index]
		}
		setResults := func(partResults []api.RecordResult, err error) {
			for partIndex, index := range indexes {
				if err != nil {
					results[index].Error = describeFailure(domain, err)
				} else {
					results[index] = partResults[partIndex]
				}
			}
		}
		if usesSlots && domain != s.options.Domain {
			waitForResults := s.batcher.add(domain, part, s.options.Slots.ComputeSendDelay(time.Now(), domain), s.applyOnRelay)
			waits = append(waits, func() { setResults(waitForResults(ctx)) })
		} else {
			calls = append(calls, func() { setResults(s.applyOnRelay(ctx, domain, part)) })
		}
	}
	var group sync.WaitGroup
	for index, call := range calls {
		if index < len(calls)-1 {
			group.Go(call)
		} else {
			call()
		}
	}
	for _, wait := range waits {
		wait()
	}
	group.Wait()
	return results
}

// describeFailure tells nothing about the connection, so that an account cannot
// use the relay to probe other hosts.
func describeFailure(domain string, err error) *api.Error {
	if errors.Is(err, api.ErrUnsupported) {
		return api.Errorf(api.CodeForbidden, "%s has no record store", domain)
	}
	return api.Errorf(api.CodeUnavailable, "the record store of %s is unavailable", domain)
}

func (s *Service) applyOnRelay(ctx context.Context, domain string, operations []api.RecordOperation) ([]api.RecordResult, error) {
	if stack.Grow(); domain == s.options.Domain {
		return s.Apply(ctx, domain, operations)
	}
	return callWithinTimeout(ctx, s, domain, func(ctx context.Context) ([]api.RecordResult, error) {
		return s.sendExchange(ctx, domain, api.RecordExchange{Operations: operations})
	})
}

// callWithinTimeout runs send, which asks the relay at domain, and records whether that is silent.
func callWithinTimeout[Result any](ctx context.Context, s *Service, domain string, send func(context.Context) (Result, error)) (none Result, _ error) {
	forward := func(ctx context.Context) (Result, error) {
		timeout, start := s.options.Clock.ShortenTimeout(forwardTimeout), time.Now()
		forwardCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		result, err := send(forwardCtx)
		if ctx.Err() == nil {
			// A slow failure, such as an unreachable host, delays exchanges like silence.
			s.setSilent(domain, err != nil && time.Since(start) >= timeout/4)
		}
		return result, err
	}
	if s.shouldWait(domain) {
		return forward(ctx)
	}
	// The silence may have been a fault of this relay, and the device may go
	// offline before a retry. So the request is sent, and only the wait is short.
	type response struct {
		result Result
		err    error
	}
	responses := make(chan response, 1)
	go func() {
		result, err := forward(context.WithoutCancel(ctx))
		responses <- response{result, err}
	}()
	select {
	case received := <-responses:
		return received.result, received.err
	case <-time.After(s.options.Clock.ShortenTimeout(silentRelayWait)):
		return none, context.DeadlineExceeded
	}
}

// getProbeInterval keeps the ratio to forwardTimeout when time is scaled.
func (s *Service) getProbeInterval() time.Duration {
	return time.Duration(float64(s.options.Clock.ShortenTimeout(probeInterval)) * s.options.Clock.Scale())
}

// shouldWait lets one exchange per probeInterval wait forwardTimeout for a silent relay.
func (s *Service) shouldWait(domain string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	until, isSilent := s.silentUntil[domain]
	now := s.options.Clock.Now()
	if isSilent && now.Before(until) {
		return false
	}
	if isSilent {
		s.silentUntil[domain] = now.Add(s.getProbeInterval())
	}
	return true
}

func (s *Service) setSilent(domain string, isSilent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isSilent {
		delete(s.silentUntil, domain)
		return
	}
	if len(s.silentUntil) >= maxSilentRelays {
		clear(s.silentUntil)
	}
	s.silentUntil[domain] = s.options.Clock.Now().Add(s.getProbeInterval())
}
