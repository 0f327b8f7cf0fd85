package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
)

const (
	// maxProxyFailures is the number of failures after which a recordProxy skips a relay.
	maxProxyFailures = 2
	// hedgeDelay is how long, in protocol time, a request runs before another
	// relay is asked too. minHedgeDelay is its lower bound in real time.
	hedgeDelay    = 2 * time.Second
	minHedgeDelay = 100 * time.Millisecond
	// hedgeLatencyFactor is how many times as long as a sign-up an exchange may take.
	hedgeLatencyFactor = 4
)

// GetHedgeDelay returns hedgeDelay in real time. A hedge abandons no request, so
// it can follow the time scale further than a timeout can.
func (c *Service) GetHedgeDelay() time.Duration {
	return max(c.Clock.ToRealDuration(hedgeDelay), minHedgeDelay)
}

// RecordProxy sends record operations through the first of the user's relays
// that answers, so that the other relays do not learn who asks. It does not ask
// a relay again that has timed out or has failed twice.
type RecordProxy struct {
	client        *Service
	failureCounts map[profile.Address]int
	lastFailure   error
	// preferred is the mailbox whose relay gave the last useful answer.
	preferred profile.Address
	// connected has the mailboxes whose relays have reached another relay's copy
	// of the account record.
	connected map[profile.Address]bool
	// reached has, for each mailbox, the hosts of the account record that have answered its relay.
	reached map[profile.Address][]string
	// attached travel with the next requests about the account record.
	attached attachedWrites
	// postponedHost is set by PostponeCopy.
	postponedHost string
	// lastWrite is the latest write of the account state that a host has confirmed, or nil.
	lastWrite atomic.Pointer[confirmedWrite]
	// hasSignedUp and signUpLatency are set by NoteSignUp.
	hasSignedUp   bool
	signUpLatency time.Duration
	// isFallback selects the fallback record instead of the account record. That is never read
	// directly, which would show the device's IP address to a contact's relay.
	isFallback bool
	// isReadOnly is set by ReadAccountRecord.
	isReadOnly bool
}

type confirmedWrite struct {
	operation api.RecordOperation
	state     *account.State
}

// NoteSignUp tells the proxy that the first relay has just created the address, in latency of
// real time. A slow answer then suggests load, which further requests would only increase.
func (p *RecordProxy) NoteSignUp(latency time.Duration) {
	p.hasSignedUp, p.signUpLatency = true, latency
}

// GetHedgeDelay returns the delay of the Service, extended for a relay that is known to be slow.
func (p *RecordProxy) GetHedgeDelay() time.Duration {
	delay := p.client.GetHedgeDelay()
	return delay + hedgeLatencyFactor*min(p.signUpLatency, delay)
}

// GetMergeTimeout leaves time to try a second way to the account record.
func (p *RecordProxy) GetMergeTimeout() time.Duration {
	return p.GetHedgeDelay() + p.client.Clock.ShortenTimeout(profile.DirectReadTimeout)
}

// NewRecordProxy returns a proxy for record requests through the user's relays.
func (c *Service) NewRecordProxy() *RecordProxy {
	return &RecordProxy{client: c, failureCounts: make(map[profile.Address]int), connected: make(map[profile.Address]bool), reached: make(map[profile.Address][]string)}
}

// proxyResponse is the outcome of one exchange through relay.
type proxyResponse struct {
	relay   profile.Address
	results []api.RecordResult
	err     error
}

// Exchange returns one result per operation, or an error if no relay of a works.
// The next relay is asked too when one is slow or reaches few record relays, so the operations must be safe to repeat.
func (p *RecordProxy) Exchange(ctx context.Context, a *announce.Account, operations []api.RecordOperation) ([]api.RecordResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	waiting := p.listCandidates(a)
	responses := make(chan proxyResponse, len(waiting))
	var partial []api.RecordResult
	for runningCount := 0; runningCount > 0 || len(waiting) > 0; {
		var hedge <-chan time.Time
		if len(waiting) > 0 {
			login := waiting[0].Credentials
			waiting, runningCount = waiting[1:], runningCount+1
			requests.Go(func() { responses <- p.sendOperations(ctx, login, operations) })
			hedge = time.After(p.client.GetHedgeDelay())
		}
		select {
		case <-hedge:
		case response := <-responses:
			runningCount--
			switch {
			case response.err != nil:
				p.recordFailure(response)
			case isMostlyUnavailable(response.results):
				// This relay may be cut off, so another may do better. A draining one is more likely to hang.
				partial, waiting = response.results, slices.DeleteFunc(waiting, func(mailbox announce.Mailbox) bool { return mailbox.Draining })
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
func (p *RecordProxy) listCandidates(a *announce.Account) (candidates []announce.Mailbox) {
	for _, mailbox := range a.ListHolderCandidates() {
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

func (p *RecordProxy) sendOperations(ctx context.Context, login api.Credentials, operations []api.RecordOperation) proxyResponse {
	ctx, cancel := context.WithTimeout(ctx, p.client.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	results, err := p.client.API.ExchangeRecords(ctx, login, operations)
	return proxyResponse{login.Address, results, err}
}

func (p *RecordProxy) recordFailure(response proxyResponse) {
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

func (c *Service) deriveAccountRecord() accountRecord {
	return accountRecord{
		signer:        record.NewSigner(c.Identity.DeriveSecret("account record signing")),
		encryptionKey: c.Identity.DeriveSecret("account record encryption"),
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

// RecordWatcher keeps two long polls on the account record, one from each end
// of the list of hosts, so that one relay that hangs hides no write.
type RecordWatcher struct {
	Client  *Service
	Workers *sync.WaitGroup
	hosts   []string
	stop    context.CancelFunc
}

// Reconcile restarts the polls if the hosts have changed. They end with ctx.
func (w *RecordWatcher) Reconcile(ctx context.Context) (time.Time, error) {
	a, err := w.Client.ReadAccount()
	if err != nil {
		return time.Time{}, err
	}
	hosts := a.ListRecordHosts()
	if !a.State.HasSiblings() || slices.Equal(hosts, w.hosts) {
		return time.Time{}, nil
	}
	if w.stop != nil {
		w.stop()
	}
	w.hosts = hosts
	ctx, w.stop = context.WithCancel(ctx)
	w.Workers.Go(func() { w.Client.followAccountRecord(ctx, hosts, a.Progress.Copies) })
	if len(hosts) > 1 {
		reversed := slices.Clone(hosts)
		slices.Reverse(reversed)
		w.Workers.Go(func() { w.Client.followAccountRecord(ctx, reversed, a.Progress.Copies) })
	}
	return time.Time{}, nil
}

// followAccountRecord merges each write that one of hosts reports, and turns to
// the next host when that one fails.
func (c *Service) followAccountRecord(ctx context.Context, hosts []string, copies map[string]announce.Copy) {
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
		if c.Clock.Sleep(ctx, profile.RetryBackoff.Delay(failureCount/len(hosts))) != nil {
			return
		}
	}
}

// waitForSiblingWrite makes one long poll, and returns the copy's sequence number.
func (c *Service) waitForSiblingWrite(ctx context.Context, keys accountRecord, host string, sequence uint64) (uint64, error) {
	requestCtx, cancel := context.WithTimeout(ctx, api.MaxRecordWait+profile.AccountRequestTimeout)
	defer cancel()
	answer, err := c.API.WaitForRecord(requestCtx, host, keys.signer.Key(), sequence)
	if err != nil || answer.Unchanged {
		return sequence, err
	}
	result := keys.open(host, answer.Record)
	if result.Err != nil {
		return sequence, result.Err
	}
	return result.Sequence, c.applySiblingWrite(ctx, result)
}

func (c *Service) applySiblingWrite(ctx context.Context, result announce.CopyResult) error {
	return c.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
		if announce.ApplySiblingWrite(a, result, now) {
			tx.NotifyWatcher()
		}
		return nil
	})
}
