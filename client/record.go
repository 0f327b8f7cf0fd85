package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/record"
)

const (
	// maxSwapAttempts bounds the compare-and-swap loop on one copy.
	maxSwapAttempts = 8
	// maxProxyFailures is the number of failures after which a recordProxy skips a relay.
	maxProxyFailures = 2
	// recordHedgeDelay is how long, in real time, a request about the account
	// record runs before the next relay is asked too.
	recordHedgeDelay = 2 * time.Second
)

var errRecordContended = fmt.Errorf("account record changed during each of %d writes", maxSwapAttempts)

// recordProxy sends record operations through the first of the user's relays
// that answers, so that the other relays do not learn who asks. It does not ask
// a relay again that has timed out or has failed twice.
type recordProxy struct {
	client        *Client
	failureCounts map[Address]int
	lastFailure   error
	// hedgeDelay, unless 0, is how long a request runs before the next relay is
	// asked too. The operations must then be safe to repeat.
	hedgeDelay time.Duration
	// preferred is the mailbox whose relay gave the last useful answer.
	preferred Address
}

func (c *Client) newRecordProxy() *recordProxy {
	return &recordProxy{client: c, failureCounts: make(map[Address]int)}
}

// proxyResponse is the outcome of one exchange through relay.
type proxyResponse struct {
	relay   Address
	results []api.RecordResult
	err     error
}

// exchange returns one result per operation, or an error if no relay of a works.
func (p *recordProxy) exchange(ctx context.Context, a *announce.Account, operations []api.RecordOperation) ([]api.RecordResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	waiting := p.listCandidates(a)
	responses := make(chan proxyResponse, len(waiting))
	var partial []api.RecordResult
	for runningCount := 0; runningCount > 0 || len(waiting) > 0 && partial == nil; {
		var hedge <-chan time.Time
		if len(waiting) > 0 && partial == nil {
			login := waiting[0].Credentials
			waiting, runningCount = waiting[1:], runningCount+1
			requests.Go(func() { responses <- p.sendOperations(ctx, login, operations) })
			if p.hedgeDelay > 0 {
				hedge = time.After(p.hedgeDelay)
			}
		}
		select {
		case <-hedge:
		case response := <-responses:
			runningCount--
			switch {
			case response.err != nil:
				p.recordFailure(response)
			case isMostlyUnavailable(response.results):
				// This relay may be cut off, so a request that still runs may do better.
				partial = response.results
			default:
				p.preferred = response.relay
				return response.results, nil
			}
		}
	}
	if partial != nil {
		return partial, nil
	}
	return nil, p.lastFailure
}

// listCandidates returns the mailboxes whose relays exchange asks, in order.
func (p *recordProxy) listCandidates(a *announce.Account) (candidates []announce.Mailbox) {
	for _, mailbox := range a.ListTrustedMailboxes() {
		switch {
		case p.failureCounts[mailbox.Address] >= maxProxyFailures:
		case mailbox.Address == p.preferred:
			candidates = slices.Insert(candidates, 0, mailbox)
		default:
			candidates = append(candidates, mailbox)
		}
	}
	return candidates
}

func (p *recordProxy) sendOperations(ctx context.Context, login api.Credentials, operations []api.RecordOperation) proxyResponse {
	ctx, cancel := context.WithTimeout(ctx, p.client.clock.ShortenTimeout(accountRequestTimeout))
	defer cancel()
	results, err := p.client.api.ExchangeRecords(ctx, login, operations)
	return proxyResponse{login.Address, results, err}
}

func (p *recordProxy) recordFailure(response proxyResponse) {
	p.failureCounts[response.relay]++
	if errors.Is(response.err, context.DeadlineExceeded) {
		p.failureCounts[response.relay] = maxProxyFailures
	}
	p.lastFailure = response.err
}

func isMostlyUnavailable(results []api.RecordResult) bool {
	count := 0
	for _, result := range results {
		if result.Error != nil && result.Error.Code == api.CodeUnavailable {
			count++
		}
	}
	return 2*count > len(results)
}

// accountRecord seals and opens the account record, which only the user's
// devices can read.
type accountRecord struct {
	signer        record.Signer
	encryptionKey [32]byte
}

func (c *Client) deriveAccountRecord() accountRecord {
	return accountRecord{
		signer:        record.NewSigner(c.identity.DeriveSecret("account record signing")),
		encryptionKey: c.identity.DeriveSecret("account record encryption"),
	}
}

func (r accountRecord) seal(state *account.State, sequence uint64) (record.Record, error) {
	plaintext, err := state.MarshalCompressed()
	if err != nil {
		return record.Record{}, err
	}
	return r.signer.Seal(r.encryptionKey, sequence, plaintext)
}

// open returns what host has. sealed is nil if it has no record.
func (r accountRecord) open(host string, sealed *record.Record) announce.CopyResult {
	result := announce.CopyResult{Host: host, State: &account.State{}}
	if sealed == nil {
		return result
	}
	plaintext, err := sealed.Open(r.signer.Key(), r.encryptionKey)
	if err == nil {
		result.State, err = account.ParseCompressed(plaintext)
	}
	if err != nil {
		return announce.CopyResult{Host: host, Err: fmt.Errorf("account record on %s: %w", host, err)}
	}
	result.Sequence = sealed.Sequence
	return result
}

// syncAccountRecord merges the state of a with the copy on each host. A copy
// whose last known content differs gets a compare-and-swap at once, whose
// conflict serves as the read, so that one request usually suffices.
func (p *recordProxy) syncAccountRecord(ctx context.Context, a *announce.Account, hosts []string) ([]announce.CopyResult, error) {
	keys, state := p.client.deriveAccountRecord(), a.State.Clone()
	var operations []api.RecordOperation
	for _, host := range hosts {
		operation := api.RecordOperation{Relay: host, Key: keys.signer.Key()}
		if known := a.Progress.Copies[host]; known.Digest != state.Digest() {
			operation.IfSequence = &known.Sequence
		}
		operations = append(operations, operation)
	}

	var finished []announce.CopyResult
	for attempt := 0; attempt < maxSwapAttempts && len(operations) > 0; attempt++ {
		written := state.Clone()
		if err := p.attachWrites(operations, keys, written); err != nil {
			return nil, err
		}
		results, err := p.exchange(ctx, a, operations)
		crashpoint.Reach("client.record.after-exchange")
		if err != nil {
			return append(finished, p.readDirectly(ctx, keys, state, operations, err)...), nil
		}
		var repeated []api.RecordOperation
		for index, result := range results {
			operation := operations[index]
			outcome := announce.CopyResult{Host: operation.Relay}
			switch {
			case result.Error != nil && result.Error.Code != api.CodeConflict:
				outcome.Err = fmt.Errorf("relay %s: %w", operation.Relay, result.Error)
			case result.Error == nil && operation.Write != nil:
				outcome.State, outcome.Sequence = written, operation.Write.Sequence
			default:
				if outcome = keys.open(operation.Relay, result.Record); outcome.Err == nil && !outcome.State.Includes(written) {
					state.Merge(outcome.State)
					repeated = append(repeated, api.RecordOperation{Relay: operation.Relay, Key: operation.Key, IfSequence: &outcome.Sequence})
					continue
				}
			}
			finished = append(finished, outcome)
		}
		operations = repeated
	}
	for _, operation := range operations {
		finished = append(finished, announce.CopyResult{Host: operation.Relay, State: state, Err: errRecordContended})
	}
	return finished, nil
}

// attachWrites seals state once for all operations that have a condition.
func (p *recordProxy) attachWrites(operations []api.RecordOperation, keys accountRecord, state *account.State) error {
	// Starting from the time keeps a relay that was restored from a backup from
	// reusing a sequence number for other content.
	sequence := uint64(max(p.client.clock.Now().UnixMilli(), 1))
	var writes []*api.RecordOperation
	for index := range operations {
		if operation := &operations[index]; operation.IfSequence != nil {
			sequence = max(sequence, *operation.IfSequence+1)
			writes = append(writes, operation)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	sealed, err := keys.seal(state, sequence)
	for _, operation := range writes {
		operation.Write = &sealed
	}
	return err
}

// readDirectly is for a device whose own relays are all gone. It cannot write,
// but a sibling may have left the new relay in the record.
func (p *recordProxy) readDirectly(ctx context.Context, keys accountRecord, state *account.State, operations []api.RecordOperation, proxyErr error) []announce.CopyResult {
	ctx, cancel := context.WithTimeout(ctx, p.client.clock.ShortenTimeout(directReadTimeout))
	defer cancel()
	results := make([]announce.CopyResult, len(operations))
	var requests sync.WaitGroup
	for index, operation := range operations {
		requests.Go(func() {
			sealed, err := p.client.api.GetRecord(ctx, operation.Relay, operation.Key)
			if err != nil {
				results[index] = announce.CopyResult{Host: operation.Relay, Err: err}
				return
			}
			if results[index] = keys.open(operation.Relay, sealed); results[index].Err == nil && !results[index].State.Includes(state) {
				results[index].Err = proxyErr
			}
		})
	}
	requests.Wait()
	return results
}

// recordWatcher keeps two long polls on the account record, one from each end
// of the list of hosts, so that one relay that hangs hides no write.
type recordWatcher struct {
	client  *Client
	workers *sync.WaitGroup
	hosts   []string
	stop    context.CancelFunc
}

// reconcile restarts the polls if the hosts have changed. They end with ctx.
func (w *recordWatcher) reconcile(ctx context.Context) (time.Time, error) {
	a, err := w.client.readAccount()
	if err != nil {
		return time.Time{}, err
	}
	hosts := a.ListRecordHosts()
	if slices.Equal(hosts, w.hosts) {
		return time.Time{}, nil
	}
	if w.stop != nil {
		w.stop()
	}
	w.hosts = hosts
	ctx, w.stop = context.WithCancel(ctx)
	w.workers.Go(func() { w.client.followAccountRecord(ctx, hosts, a.Progress.Copies) })
	if len(hosts) > 1 {
		reversed := slices.Clone(hosts)
		slices.Reverse(reversed)
		w.workers.Go(func() { w.client.followAccountRecord(ctx, reversed, a.Progress.Copies) })
	}
	return time.Time{}, nil
}

// followAccountRecord merges each write that one of hosts reports, and turns to
// the next host when that one fails.
func (c *Client) followAccountRecord(ctx context.Context, hosts []string, copies map[string]announce.Copy) {
	keys := c.deriveAccountRecord()
	for index, failureCount := 0, 0; ; index, failureCount = (index+1)%len(hosts), failureCount+1 {
		host, sequence := hosts[index], copies[hosts[index]].Sequence
		for {
			start := time.Now()
			next, err := c.waitForSiblingWrite(ctx, keys, host, sequence)
			// A relay that ends the poll early without news must not cause a busy loop.
			if err != nil || (next <= sequence && time.Since(start) < time.Second) {
				break
			}
			sequence, failureCount = next, 0
		}
		if c.clock.Sleep(ctx, retryBackoff.Delay(failureCount/len(hosts))) != nil {
			return
		}
	}
}

// waitForSiblingWrite makes one long poll, and returns the copy's sequence number.
func (c *Client) waitForSiblingWrite(ctx context.Context, keys accountRecord, host string, sequence uint64) (uint64, error) {
	requestCtx, cancel := context.WithTimeout(ctx, api.MaxRecordWait+accountRequestTimeout)
	defer cancel()
	answer, err := c.api.WaitForRecord(requestCtx, host, keys.signer.Key(), sequence)
	if err != nil || answer.Unchanged {
		return sequence, err
	}
	result := keys.open(host, answer.Record)
	if result.Err != nil {
		return sequence, result.Err
	}
	return result.Sequence, c.applySiblingWrite(ctx, result)
}

func (c *Client) applySiblingWrite(ctx context.Context, result announce.CopyResult) error {
	return c.updateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
		if announce.ApplySiblingWrite(a, result, now) {
			tx.NotifyWatcher()
		}
		return nil
	})
}
