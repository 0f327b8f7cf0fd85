package queue

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const localDomain = "local.test"

var errConnectionRefused = errors.New("connection refused")

// testingT is the part of testing.T that rapid.T has too.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// fixture is a Queue on an in-memory store. It is the queue's Transport,
// Mailboxes and ResultHandler, and records what they see.
type fixture struct {
	t          testingT
	store      *store.Store
	clock      *clock.Clock
	queue      *Queue
	stop       func()
	batchDelay time.Duration

	// beforeDeliver may block or fail a call of the transport.
	beforeDeliver func(ctx context.Context, domain string, messages []Message) error

	mutex sync.Mutex
	// replyCodes defaults to 250.
	replyCodes  map[address.Address]int
	deadDomains map[string]bool
	// received has the data that each recipient accepted, in order.
	received map[address.Address][]string
	// batches has every call of the transport.
	batches []Batch
	// outcomes is keyed by the reference, a space and the recipient.
	outcomes map[string][]Outcome
}

func newFixture(t testingT) *fixture {
	t.Helper()
	database, err := store.Open("store", store.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatalf("open store: %v", err)
	}
	f := &fixture{
		t: t, store: database, clock: clock.System(), stop: func() {}, batchDelay: 4 * time.Millisecond,
		replyCodes: map[address.Address]int{}, deadDomains: map[string]bool{},
		received: map[address.Address][]string{}, outcomes: map[string][]Outcome{},
	}
	t.Cleanup(func() {
		f.stop()
		if err := database.Close(); err != nil {
			t.Fatalf("close store: %v", err)
		}
	})
	f.restart()
	return f
}

// restart replaces the queue with one that is rebuilt from the store.
func (f *fixture) restart() {
	f.stop()
	ctx, cancel := context.WithCancel(context.Background())
	q, err := New(ctx, Options{Domain: localDomain, Store: f.store, Mailboxes: fixtureMailboxes{f}, Transport: f, Clock: f.clock, Slots: NewSlots(f.clock, localDomain, f.batchDelay)})
	if err != nil {
		f.t.Fatalf("create queue: %v", err)
	}
	q.HandleResults(KindSubmission, f.recordOutcomes)
	var running sync.WaitGroup
	running.Go(func() { _ = q.Run(ctx) })
	f.queue, f.stop = q, func() { cancel(); running.Wait() }
}

func (f *fixture) recordOutcomes(tx *store.Tx, reference []byte, outcomes []Outcome) error {
	tx.OnCommit(func() {
		f.modify(func() {
			for _, outcome := range outcomes {
				key := string(reference) + " " + outcome.Recipient.String()
				f.outcomes[key] = append(f.outcomes[key], outcome)
			}
		})
	})
	return nil
}

func (f *fixture) modify(function func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	function()
}

func (f *fixture) Deliver(ctx context.Context, batch Batch) ([][]envelope.Result, error) {
	domain, messages := batch.Domain, batch.Messages
	f.modify(func() { f.batches = append(f.batches, batch) })
	if f.beforeDeliver != nil {
		if err := f.beforeDeliver(ctx, domain, messages); err != nil {
			return nil, err
		}
	}
	var results [][]envelope.Result
	for _, message := range messages {
		data, err := message.LoadData(ctx)
		f.modify(func() {
			if f.deadDomains[domain] {
				err = errConnectionRefused
			}
		})
		if err != nil {
			return results, err
		}
		results = append(results, f.receiveMessage(message.Recipients, data))
	}
	return results, nil
}

func (f *fixture) receiveMessage(recipients []address.Address, data []byte) (results []envelope.Result) {
	f.modify(func() {
		for _, recipient := range recipients {
			code := f.replyCodes[recipient]
			if code == 0 {
				code = 250
				f.received[recipient] = append(f.received[recipient], string(data))
			}
			results = append(results, envelope.NewResult(code, "scripted"))
		}
	})
	return results
}

type fixtureMailboxes struct{ *fixture }

func (m fixtureMailboxes) Deliver(_ *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	return m.receiveMessage(message.Recipients, message.Data), nil
}

// enqueue queues text, which is also the message's reference.
func (f *fixture) enqueue(class envelope.Class, text string, recipients ...address.Address) {
	f.t.Helper()
	err := f.store.Update(context.Background(), func(tx *store.Tx) error {
		message := envelope.Envelope{From: "sender@" + localDomain, Recipients: recipients, Class: class, Data: []byte(text)}
		return f.queue.Enqueue(tx, message, Origin{Kind: KindSubmission, Reference: []byte(text)})
	})
	if err != nil {
		f.t.Fatalf("enqueue %q: %v", text, err)
	}
}

func (f *fixture) getReceived(recipient address.Address) (texts []string) {
	f.modify(func() { texts = slices.Clone(f.received[recipient]) })
	return texts
}

// countOutcomes counts the outcomes of text for recipient that match.
func (f *fixture) countOutcomes(text string, recipient address.Address, matches func(Outcome) bool) (count int) {
	f.modify(func() {
		for _, outcome := range f.outcomes[text+" "+recipient.String()] {
			if matches(outcome) {
				count++
			}
		}
	})
	return count
}

func isDeferred(outcome Outcome) bool { return outcome.Result.Status == envelope.Deferred }
func isRefused(outcome Outcome) bool  { return outcome.Result.Status == envelope.Refused }
func isFinal(outcome Outcome) bool    { return !isDeferred(outcome) }
func isDelayed(outcome Outcome) bool  { return outcome.Delayed }

// waitUntil polls condition, and jumps the clock by step before each retry.
func (f *fixture) waitUntil(description string, step time.Duration, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout waiting until %s; queue has %+v", description, f.queue.Stats())
		}
		f.clock.Jump(step)
	}
}

// waitUntilEmpty also checks that no row and no destination is left.
func (f *fixture) waitUntilEmpty(step time.Duration) {
	f.t.Helper()
	f.waitUntil("the queue is empty", step, func() bool {
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		return len(f.queue.destinations) == 0 && f.queue.bufferedBytes == 0
	})
	err := f.store.Update(context.Background(), func(tx *store.Tx) error {
		return tx.Scan(store.NewKey(tableReady), store.NewKey(tableRetry).End(), func(_, _ []byte) (bool, error) {
			return false, errors.New("found a row")
		})
	})
	if err != nil {
		f.t.Fatalf("scan empty queue: %v", err)
	}
}
