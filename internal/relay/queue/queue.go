// Package queue delivers mail durably, with one queue per destination domain.
//
// Start at Queue.Enqueue, which stores a message in the caller's transaction,
// and Queue.Run, which hands stored messages to a Transport. A recipient leaves
// the queue only in the transaction that reports its final result to the
// ResultHandler of the message's Origin. A crash between the receiver's reply
// and that transaction causes a repeat, which the receiver drops.
//
// Memory grows with the number of destinations, not of messages. The row
// format in entry.go is on-disk format; see docs/delivery.md.
package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// DelayThreshold is the age at which a deferral is reported as Delayed.
	DelayThreshold = 5 * time.Minute
	// Lifetime is the age at which a deferral becomes a refusal.
	Lifetime = 30 * 24 * time.Hour
	// maxEntryRecipients is the recipient limit per transaction of stock relays.
	maxEntryRecipients = 1000
	// maxEntrySlices bounds the key packets in a message to a stock relay.
	maxEntrySlices = 200
)

// Limits of a Batch. A message above MaxBatchBytes is alone in its batch.
const (
	MaxBatchMessages   = MaxBatchRecipients
	MaxBatchRecipients = 1024
	MaxBatchBytes      = 1 << 20
)

// MaxUpdateBatches bounds the update batches to one destination from the oldest
// whose results are not recorded to the newest. Only these can be sent again.
const MaxUpdateBatches = 4

// Kind selects the ResultHandler of a message. Its values are stored on disk.
type Kind byte

// The producers of mail.
const (
	// KindNone is for mail whose results nobody needs.
	KindNone Kind = iota
	KindSubmission
	KindAnnouncement
	KindDrain
)

// Origin names the producer of a message.
type Origin struct {
	Kind Kind
	// Reference is passed to the handler unchanged. It is stored once per
	// destination, so it should be short.
	Reference []byte
}

// Outcome is the result of an attempt for one recipient.
type Outcome struct {
	Recipient address.Address
	Result    envelope.Result
	// WasDeferred is true if the recipient's previous outcome was Deferred.
	WasDeferred bool
	// Delayed marks the recipient's first deferral after DelayThreshold.
	Delayed bool
}

// ResultHandler receives outcomes in the transaction that records them. Each
// recipient gets exactly one Delivered or Refused outcome, after any number of
// Deferred ones. A handler may call Enqueue. An error undoes the transaction.
type ResultHandler func(tx *store.Tx, reference []byte, outcomes []Outcome) error

// Message is a queued message with its pending recipients in one domain.
type Message struct {
	// The Data of Envelope may be nil; use LoadData.
	envelope.Envelope
	CreatedAt time.Time
	// DataID is equal for all destinations and attempts of one Enqueue call.
	DataID store.BlobID
	// Size is the length of the data in bytes.
	Size int
	// LoadData reads the data, which the caller must not modify.
	LoadData func(context.Context) ([]byte, error)
}

// Batch is one or more messages of one class for one domain.
type Batch struct {
	Domain   string
	Messages []Message
	// HasBacklog is true if more messages are waiting behind these, or if this
	// batch can overtake an update batch in flight.
	HasBacklog bool
	// IsRetry is true for an update batch that follows a failed one. It was read
	// after all earlier ones had ended, and no other starts before it ends.
	IsRetry bool
	// ReadAt is the start of the read or the transaction that last showed the first
	// message as pending.
	ReadAt time.Time
}

// Transport carries messages to other relays.
type Transport interface {
	// Deliver returns, for a prefix of the messages, one result per recipient. It
	// returns an error if the prefix is not all of them, which means that the
	// destination as a whole is failing. It must return soon after ctx ends.
	Deliver(ctx context.Context, batch Batch) ([][]envelope.Result, error)
}

// Mailboxes stores mail for local recipients.
type Mailboxes interface {
	// Deliver returns one result per recipient.
	Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error)
}

// Options are the dependencies of a Queue. Logger and Slots are optional.
type Options struct {
	// Domain is the relay's own domain.
	Domain    string
	Store     *store.Store
	Mailboxes Mailboxes
	Transport Transport
	Clock     *clock.Clock
	Logger    *slog.Logger
	// Slots is shared with the receiver of updates. Without it nothing waits.
	Slots *Slots
}

// Queue is the relay's outgoing mail. Its methods are safe for concurrent use,
// except HandleResults.
type Queue struct {
	options   Options
	epoch     uint64
	watchers  watchers
	handlers  map[Kind]ResultHandler
	wakeRetry chan struct{}
	// largeBatches has one element for each batch in flight that may exceed
	// maxUpdateMessages.
	largeBatches chan struct{}

	mutex         sync.Mutex
	destinations  map[string]*destination
	bufferedBytes int
	// startDispatcher is set while Run is running.
	startDispatcher func(*destination)
}

// New rebuilds the state of each destination from the store. No other Queue
// may be using that store.
func New(ctx context.Context, options Options) (*Queue, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Slots = cmp.Or(options.Slots, NewSlots(options.Clock, options.Domain, 0))
	q := &Queue{
		options:      options,
		handlers:     map[Kind]ResultHandler{},
		wakeRetry:    make(chan struct{}, 1),
		largeBatches: make(chan struct{}, maxLargeBatches),
		destinations: map[string]*destination{},
	}
	q.epoch, q.handlers[kindTracked] = rand.Uint64()|1, q.recordProgress
	readAt := options.Clock.Now()
	err := options.Store.View(ctx, func(reader store.Reader) error {
		return scanEntries(reader, store.NewKey(tableReady), store.NewKey(tableRetry).End(), func(e *entry) bool {
			q.addPending(e.domain, len(e.Recipients))
			if e.readAt = readAt; e.isReady() {
				q.markReady(e)
			} else {
				q.addDeferred(e.domain, len(e.Recipients))
			}
			return true
		})
	})
	if err != nil {
		return nil, fmt.Errorf("load delivery queue: %w", err)
	}
	return q, nil
}

// HandleResults sets the handler for kind. Call it before Enqueue and Run.
func (q *Queue) HandleResults(kind Kind, handler ResultHandler) {
	q.handlers[kind] = handler
}

// Enqueue takes responsibility for message once tx commits. A repeated recipient
// counts once, unless message is sliced. Local recipients are delivered in tx, so
// the handler of origin may run before Enqueue returns.
func (q *Queue) Enqueue(tx *store.Tx, message envelope.Envelope, origin Origin) error {
	var entries []*entry
	var localOutcomes []Outcome
	now := q.options.Clock.Now()
	for _, indexes := range groupByDomain(message) {
		e := &entry{Envelope: message.SelectRecipients(indexes...), createdAt: now, size: len(message.Data), origin: origin}
		if e.domain = e.Recipients[0].Domain(); e.domain == q.options.Domain {
			results, err := q.options.Mailboxes.Deliver(tx, e.Envelope)
			if err != nil {
				return err
			}
			localOutcomes = append(localOutcomes, e.applyResults(results, now)...)
			if len(e.Recipients) == 0 {
				continue
			}
			e.scheduleRetry(now)
		}
		entries = append(entries, e)
	}
	if err := q.insertMessage(tx, message.Data, entries); err != nil {
		return err
	}
	return q.reportOutcomes(tx, origin, localOutcomes)
}

// insertMessage stores data once, and the entries that refer to it.
func (q *Queue) insertMessage(tx *store.Tx, data []byte, entries []*entry) error {
	if len(entries) == 0 {
		return nil
	}
	dataID, err := entries[0].StoreData(tx, len(entries))
	if err != nil {
		return err
	}
	tx.OnCommit(func() {
		for _, e := range entries {
			q.addPending(e.domain, len(e.Recipients))
		}
	})
	// Buffered entries keep copies, since a slice would keep its whole array.
	var bufferedData []byte
	if len(data) <= maxBufferedDataBytes {
		bufferedData = bytes.Clone(data)
	}
	for _, e := range entries {
		e.dataID, e.Data = dataID, bufferedData
		packets := bytes.Join(e.KeyPackets, nil)
		for index, keyPacket := range e.KeyPackets {
			e.KeyPackets[index], packets = packets[:len(keyPacket)], packets[len(keyPacket):]
		}
		if err := q.insertEntry(tx, e); err != nil {
			return err
		}
	}
	return nil
}

// groupByDomain returns the indexes of the recipients, in groups that share a
// domain and fit in one entry.
func groupByDomain(message envelope.Envelope) (groups [][]int) {
	limit, seen := maxEntrySlices, map[address.Address]bool{}
	if !message.IsSliced() {
		limit = maxEntryRecipients
	}
	openGroups := map[string]int{}
	for index, recipient := range message.Recipients {
		if !message.IsSliced() {
			if seen[recipient] {
				continue
			}
			seen[recipient] = true
		}
		groupIndex, found := openGroups[recipient.Domain()]
		if !found || len(groups[groupIndex]) == limit {
			groupIndex, groups = len(groups), append(groups, nil)
			openGroups[recipient.Domain()] = groupIndex
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	return groups
}

// insertEntry stores e under a key that no row has had before, so that a
// dispatcher never mistakes it for one that it has in flight. The caller must
// not modify e afterwards.
func (q *Queue) insertEntry(tx *store.Tx, e *entry) error {
	id, err := tx.NextID(tableReady)
	if err != nil {
		return err
	}
	// After the commit would be too late: this node may be paused then, while a new
	// leader delivers the entry.
	e.id, e.readAt = id, q.options.Clock.Now()
	e.key = e.buildKey()
	tx.Set(e.key, e.encode())
	if e.isReady() {
		tx.OnCommit(func() { q.markReady(e) })
	} else {
		tx.OnCommit(func() {
			q.addDeferred(e.domain, len(e.Recipients))
			signalWake(q.wakeRetry)
		})
	}
	return nil
}

func (q *Queue) reportOutcomes(tx *store.Tx, origin Origin, outcomes []Outcome) error {
	if origin.Kind == KindNone || len(outcomes) == 0 {
		return nil
	}
	handler := q.handlers[origin.Kind]
	if handler == nil {
		return fmt.Errorf("no result handler for origin kind %d", origin.Kind)
	}
	return handler(tx, origin.Reference, outcomes)
}

// Run delivers until ctx ends, and returns nil after all attempts have ended.
// It may be called once.
func (q *Queue) Run(ctx context.Context) error {
	var dispatchers sync.WaitGroup
	q.mutex.Lock()
	q.startDispatcher = func(d *destination) {
		d.hasDispatcher = true
		dispatchers.Go(func() { q.runDispatcher(ctx, d) })
	}
	for _, d := range q.destinations {
		q.startDispatcher(d)
	}
	q.mutex.Unlock()

	q.runRetries(ctx)

	q.mutex.Lock()
	q.startDispatcher = nil
	q.mutex.Unlock()
	dispatchers.Wait()
	return nil
}

// logStoreError logs a failure that the queue handles by retrying.
func (q *Queue) logStoreError(ctx context.Context, err error) {
	if ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		q.options.Logger.Error("delivery queue cannot use the store", "error", err)
	}
}

func signalWake(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
