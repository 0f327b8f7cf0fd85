package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/record"
)

// maxSwapAttempts bounds the compare-and-swap loop on one copy.
const maxSwapAttempts = 8

var (
	errRecordContended  = fmt.Errorf("account record changed during each of %d writes", maxSwapAttempts)
	errRecordNotWritten = errors.New("no own relay has forwarded the write of the account record")
)

// recordSync is one round of merging the account record. It sends one request for all
// copies through the preferred relay. If that fails or is slow, each remaining
// copy gets its own request through each own relay in turn, so that no unresponsive
// relay delays the result of another. A direct read shows the device's IP address, so it
// follows only the failure of all own relays, which no record relay can cause.
type recordSync struct {
	proxy   *RecordProxy
	keys    accountRecord
	account *announce.Account
	hosts   []string

	requests     sync.WaitGroup
	runningCount int
	reports      chan syncReport

	// results has the best result of each host so far.
	results map[string]syncReport
	// failed has the own relays that did not answer, and ended those with a
	// finished goroutine.
	failed, ended map[profile.Address]bool
	// hasAnswer is true once an own relay has answered.
	hasAnswer bool
}

// syncReport is the result of one copy, or the end of a goroutine.
type syncReport struct {
	// relay is the own mailbox that carried the request, or empty for a direct read.
	relay  profile.Address
	result announce.CopyResult

	isLast bool
	// relayErr is the failure of relay itself, and localErr one of this device.
	relayErr, localErr error
}

// mergeCopies merges the state of a with the copy on each of hosts, through the relays
// of waiting. Once one copy has answered, the others get only the hedge delay.
func (p *RecordProxy) mergeCopies(ctx context.Context, a *announce.Account, hosts []string, waiting []announce.Mailbox) ([]announce.CopyResult, error) {
	s := &recordSync{
		proxy: p, keys: p.client.deriveAccountRecord(), account: a, hosts: hosts, reports: make(chan syncReport),
		results: make(map[string]syncReport), failed: make(map[profile.Address]bool), ended: make(map[profile.Address]bool),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer s.requests.Wait()
	defer cancel()

	if len(waiting) > 0 {
		s.startMerge(ctx, waiting[0].Credentials, hosts)
		// A relay that has just created the address would need a connection for each further request.
		if waiting = append(waiting[1:], waiting[0]); p.hasSignedUp {
			waiting = waiting[:len(waiting)-1]
		}
	}
	delay := p.GetHedgeDelay()
	hedge := time.NewTicker(delay)
	defer hedge.Stop()
	var stragglerTimeout <-chan time.Time
	for isHedgeDue, hasReadDirectly := false, false; len(s.listUnresolved()) > 0; {
		if isHedgeDue || s.runningCount == 0 {
			waiting = s.startNextRelay(ctx, waiting)
			if !hasReadDirectly && !p.isFallback && s.hasLostOwnRelays() {
				s.startDirectReads(ctx)
				hasReadDirectly = true
			}
		}
		if s.runningCount == 0 {
			return s.listResults(false), nil
		}
		select {
		case <-ctx.Done():
			return s.listResults(true), nil
		case <-hedge.C:
			isHedgeDue = true
		case <-stragglerTimeout:
			return s.listResults(true), nil
		case report := <-s.reports:
			if report.localErr != nil {
				return nil, report.localErr
			}
			isHedgeDue = s.applyReport(report)
			if stragglerTimeout == nil && report.result.State != nil {
				stragglerTimeout = time.After(delay)
			}
		}
	}
	return s.listResults(false), nil
}

// hasLostOwnRelays reports whether no own relay has answered, and each has failed in this round or at its last login.
func (s *recordSync) hasLostOwnRelays() bool {
	if s.hasAnswer || s.runningCount == 0 || s.proxy.hasSignedUp {
		return !s.hasAnswer && s.runningCount == 0
	}
	ownRelays, err := profile.Read(s.proxy.client.Profile, (*store.Tx).LoadOwnRelays)
	return err == nil && !slices.ContainsFunc(s.account.State.ListAddresses(), func(own profile.Address) bool {
		return !s.failed[own] && ownRelays.IsWorking(own)
	})
}

// applyReport reports whether a relay has failed for the first time.
func (s *recordSync) applyReport(report syncReport) (hasFailed bool) {
	if report.isLast {
		s.runningCount--
		s.ended[report.relay] = true
		if hasFailed = report.relayErr != nil && !s.failed[report.relay]; hasFailed {
			s.failed[report.relay] = true
			s.proxy.recordFailure(proxyResponse{relay: report.relay, err: report.relayErr})
		}
		return hasFailed
	}
	host := report.result.Host
	s.hasAnswer = s.hasAnswer || report.relay != ""
	if report.result.Err == nil && report.relay != "" && report.relay.Domain() != host {
		s.proxy.connected[report.relay], s.proxy.preferred = true, report.relay
	}
	if report.result.Err == nil && !slices.Contains(s.proxy.reached[report.relay], host) {
		s.proxy.reached[report.relay] = append(s.proxy.reached[report.relay], host)
	}
	if s.isResolved(host) {
		return false
	}
	// Of two failures, keep the own relay's cause and the direct read's content.
	if previous, found := s.results[host]; found && report.result.Err != nil {
		state := cmp.Or(report.result.State, previous.result.State)
		if report.relay == "" {
			report = previous
		}
		report.result.State = state
	}
	s.results[host] = report
	return false
}

// isResolved reports whether host has a final result. A failure is final only if
// the relay that reports it is not cut off itself.
func (s *recordSync) isResolved(host string) bool {
	report, found := s.results[host]
	return found && (report.result.Err == nil || s.proxy.connected[report.relay] && !errors.Is(report.result.Err, errRecordNotWritten))
}

func (s *recordSync) listUnresolved() []string {
	return slices.DeleteFunc(slices.Clone(s.hosts), s.isResolved)
}

// listResults returns one result per host. isEarly means that requests still run.
func (s *recordSync) listResults(isEarly bool) (results []announce.CopyResult) {
	for _, host := range s.hosts {
		report := s.results[host]
		switch {
		case isEarly && !s.isResolved(host):
			report.result = announce.CopyResult{Host: host, State: report.result.State, Err: fmt.Errorf("relay %s: %w", host, context.DeadlineExceeded)}
		case report.result.Host == "":
			report.result = announce.CopyResult{Host: host, Err: errRecordNotWritten}
		case errors.Is(report.result.Err, errRecordNotWritten) && s.proxy.lastFailure != nil:
			report.result.Err = s.proxy.lastFailure
		}
		results = append(results, report.result)
	}
	return results
}

// startNextRelay sends one request per unresolved copy through the first usable
// relay of waiting, and returns the remaining ones. One that has carried the
// request for all copies is usable only while that runs.
func (s *recordSync) startNextRelay(ctx context.Context, waiting []announce.Mailbox) []announce.Mailbox {
	for index, mailbox := range waiting {
		if s.ended[mailbox.Address] {
			continue
		}
		for _, host := range s.listUnresolved() {
			s.startMerge(ctx, mailbox.Credentials, []string{host})
		}
		return waiting[index+1:]
	}
	return nil
}

// startRequest runs perform in a goroutine, and reports each of its results.
func (s *recordSync) startRequest(ctx context.Context, relay profile.Address, perform func(report func(announce.CopyResult)) (relayErr, localErr error)) {
	sendReport := func(report syncReport) {
		select {
		case s.reports <- report:
		case <-ctx.Done():
		}
	}
	s.runningCount++
	s.requests.Go(func() {
		relayErr, localErr := perform(func(result announce.CopyResult) { sendReport(syncReport{relay: relay, result: result}) })
		sendReport(syncReport{relay: relay, isLast: true, relayErr: relayErr, localErr: localErr})
	})
}

func (s *recordSync) startMerge(ctx context.Context, login api.Credentials, hosts []string) {
	s.startRequest(ctx, login.Address, func(report func(announce.CopyResult)) (relayErr, localErr error) {
		return s.swapCopies(ctx, login, hosts, report)
	})
}

// swapCopies runs the compare-and-swap loop on hosts through the relay of login.
// A copy whose last known content differs gets a compare-and-swap at once, whose
// conflict serves as the read, so that one request usually suffices.
func (s *recordSync) swapCopies(ctx context.Context, login api.Credentials, hosts []string, report func(announce.CopyResult)) (relayErr, localErr error) {
	state := s.account.State.Clone()
	digest := state.Digest()
	// The device may have been removed since it saved a change offline, and some copies may not show that.
	readsFirst := state.HasSiblings() && s.account.Progress.UnverifiedChange != "" || s.proxy.client.IsDeviceRemoved(state)
	var operations []api.RecordOperation
	for _, host := range hosts {
		operation := api.RecordOperation{Relay: host, Key: s.getKeys(host).signer.Key()}
		if known := s.account.Progress.Copies[host]; known.Digest != digest && s.mayWrite() && !readsFirst {
			operation.IfSequence = &known.Sequence
		} else if known.Digest == digest {
			operation.KnownSequence = known.Sequence
		}
		operations = append(operations, operation)
	}
	for attempt := 0; attempt < maxSwapAttempts && len(operations) > 0; attempt++ {
		written := state.Clone()
		if err := s.attachWrites(operations, written); err != nil {
			return nil, err
		}
		attached := s.proxy.attached.listPending(hosts, func(host string) bool { return attempt == 0 && operations[slices.Index(hosts, host)].Write != nil })
		response := s.proxy.sendOperations(ctx, login, slices.Concat(operations, attached))
		crashpoint.Reach("client.record.after-exchange")
		if response.err != nil {
			return response.err, nil
		}
		s.proxy.attached.confirm(attached, response.results[len(operations):])
		var repeated []api.RecordOperation
		changeCounts := map[string]int{}
		for index, result := range response.results[:len(operations)] {
			operation := operations[index]
			outcome := announce.CopyResult{Host: operation.Relay}
			switch {
			case result.Error != nil && result.Error.Code != api.CodeConflict:
				outcome.Err = fmt.Errorf("relay %s: %w", operation.Relay, result.Error)
			case result.Error == nil && operation.Write != nil:
				outcome.State, outcome.Sequence = written, operation.Write.Sequence
				s.proxy.lastWrite.Store(&confirmedWrite{operation, written})
			case result.Unchanged && operation.KnownSequence != 0:
				outcome.State, outcome.Sequence = written, operation.KnownSequence
			default:
				if outcome = s.getKeys(operation.Relay).open(operation.Relay, result.Record); outcome.Err == nil && s.lacksState(outcome.State, written) {
					// What was read stays useful if the write fails or is slow.
					report(announce.CopyResult{Host: operation.Relay, State: outcome.State, Err: errRecordNotWritten})
					state.Merge(outcome.State)
					changeCounts[operation.Relay] = len(outcome.State.Changes)
					repeated = append(repeated, api.RecordOperation{Relay: operation.Relay, Key: operation.Key, IfSequence: &outcome.Sequence})
					continue
				}
			}
			report(outcome)
		}
		operations = slices.DeleteFunc(repeated, func(operation api.RecordOperation) bool {
			isWithheld := changeCounts[operation.Relay] < len(state.Changes) && s.proxy.client.IsDeviceRemoved(state)
			if isWithheld {
				report(announce.CopyResult{Host: operation.Relay, State: state.Clone(), Err: errRemovedDevice})
			}
			return isWithheld
		})
	}
	for _, operation := range operations {
		report(announce.CopyResult{Host: operation.Relay, State: state, Err: errRecordContended})
	}
	return nil, nil
}

// lacksState reports whether a copy with the content stored needs a write of state.
func (s *recordSync) lacksState(stored, state *account.State) bool {
	return s.mayWrite() && !stored.Includes(state)
}

func (s *recordSync) mayWrite() bool { return s.account.NeedsAccountRecord() && !s.proxy.isReadOnly }

// attachWrites seals state, once per key, for all operations that have a condition.
func (s *recordSync) attachWrites(operations []api.RecordOperation, state *account.State) error {
	sequence := s.proxy.client.selectSequence(0)
	var writes []*api.RecordOperation
	for index := range operations {
		if operation := &operations[index]; operation.IfSequence != nil {
			sequence = max(sequence, *operation.IfSequence+1)
			writes = append(writes, operation)
		}
	}
	var sealed *record.Record
	for _, operation := range writes {
		if sealed == nil || s.proxy.isFallback {
			next, err := s.getKeys(operation.Relay).seal(state, sequence)
			if err != nil {
				return err
			}
			sealed = &next
		}
		operation.Write = sealed
	}
	return nil
}

// selectSequence returns a sequence number above stored. Starting from the time keeps a relay that was
// restored from a backup from reusing a number for other content.
func (c *Service) selectSequence(stored uint64) uint64 {
	return max(uint64(max(c.Clock.Now().UnixMilli(), 1)), stored+1)
}

func (s *recordSync) getKeys(host string) accountRecord {
	if s.proxy.isFallback {
		return s.proxy.client.deriveFallbackRecord(host)
	}
	return s.keys
}

// startDirectReads is for a device whose own relays may all be gone. It cannot
// write, but a sibling may have left the new relay in the record.
func (s *recordSync) startDirectReads(ctx context.Context) {
	client := s.proxy.client
	for _, host := range s.listUnresolved() {
		// A relay that is slow on its open connection would only get slower from another.
		if client.Tunnels.HasSession(host) && s.runningCount > 0 {
			continue
		}
		s.startRequest(ctx, "", func(report func(announce.CopyResult)) (relayErr, localErr error) {
			ctx, cancel := context.WithTimeout(ctx, client.Clock.ShortenTimeout(profile.DirectReadTimeout))
			defer cancel()
			sealed, err := client.API.GetRecord(ctx, host, s.keys.signer.Key())
			result := announce.CopyResult{Host: host, Err: err}
			if err == nil {
				result = s.keys.open(host, sealed)
			}
			if result.Err == nil && s.lacksState(result.State, s.account.State) {
				result.Err = errRecordNotWritten
			}
			report(result)
			return nil, nil
		})
	}
}
