package queue

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
	"example.org/vostok/internal/stack"
)

const (
	// DelayThreshold is the age at which a deferral is reported as Delayed.
	DelayThreshold = 5 * time.Minute

	// With a smaller memory budget than this, the windows shrink in proportion.
	fullWindowBudget = 512 << 20
	// A page of background work ends at either limit.
	maxPageEntries, maxPageBytes = 256, 1 << 20
)

// Kind selects the ResultHandler of a message. Its values are stored on disk.
type Kind byte

// The producers of mail.
const (
	// KindNone is for mail whose results nobody needs.
	KindNone Kind = iota
	// KindSubmission gets no Delivered outcomes.
	KindSubmission
	_ // Announcements of 7266670 can still be queued with this value. It has no handler.
	KindDrain
	// KindForwardedSlices needs only its Refused outcomes.
	KindForwardedSlices
)

// needsDeferrals reports whether the producer is told that a destination is unreachable.
func (k Kind) needsDeferrals() bool { return k != KindNone && k != KindForwardedSlices }

// Origin names the producer of a message.
type Origin struct {
	Kind Kind
	// Reference is passed to the handler unchanged. It should be short.
	Reference []byte
}

// Outcome is the result of an attempt for one recipient.
type Outcome struct {
	// Recipient is empty in the refusal of a forward whose recipients were lost with its data. It then
	// stands for all who have had no final outcome.
	Recipient address.Address
	Result    envelope.Result
	// Delayed marks the recipient's first deferral after DelayThreshold.
	Delayed bool
	// Sequence is that of the attempt; see Queue.HasLost.
	Sequence uint64
}

// ResultHandler receives outcomes in the transaction that records them. A recipient
// gets at most one Deferred outcome and one that is Delayed, and then exactly one
// that is Delivered or Refused. A handler may call Append. An error undoes the
// transaction.
type ResultHandler func(tx *store.Tx, reference []byte, outcomes []Outcome) error

// Mailboxes stores mail for local recipients.
type Mailboxes interface {
	// Deliver returns one result per recipient.
	Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error)
}

// Options are the dependencies of a Queue. Those from Logger on are optional.
type Options struct {
	// Domain is the relay's own domain.
	Domain    string
	Store     *store.Store
	Mailboxes Mailboxes
	Transport Transport
	// Clock is the wall clock, for leases and for the times that others see.
	Clock  *clock.Clock
	Logger *slog.Logger
	// ExpiryClock never goes back, and measures every age and wait. It defaults to Clock.
	ExpiryClock *clock.Clock
	// Slots is shared with the receiver of updates. Without it nothing waits.
	Slots *Slots
	// Memory is charged for each batch that is not small, and its size scales the windows.
	Memory *budget.Budget
	// DropsUnreadable makes New treat a log entry that the device cannot read like a lost one.
	DropsUnreadable bool
}

// Queue is the relay's outgoing mail. Its methods are safe for concurrent use,
// except HandleResults.
type Queue struct {
	options  Options
	handlers map[Kind]ResultHandler
	epoch    uint64
	// storeEpoch is the epoch in which the queue was created.
	storeEpoch api.Epoch
	watchers   watchers
	// copies is nil without KeepCopies.
	copies *witness.Copies
	// handlerDepth counts the running result handlers, which a checkpoint may be waiting
	// for. Only transactions use it.
	handlerDepth int

	wakeScheduler, wakeRetries, wakeForwards, wakeCleanUp chan struct{}
	// wakeCheckpoint says that there is something to save, and hastenCheckpoint
	// that it cannot wait.
	wakeCheckpoint, hastenCheckpoint chan struct{}
	// pageSlot lets one stream at a time commit a page that no receiver paces.
	pageSlot chan struct{}

	// mutex guards the fields below, and every destination, stream and entry.
	mutex sync.Mutex
	// epochEnds has the last committed sequence of each epoch.
	epochEnds map[uint64]uint64
	// loadedSequence is what lastSequence was when the queue was created.
	lastSequence, loadedSequence uint64
	windows                      [StreamCount]window
	// windowUsage is what the entries in windows are charged.
	windowUsage  map[account]int64
	recent       recentDeliveries
	destinations map[string]*destination
	dirtyStreams map[*stream]bool
	// forwardTurns has the streams that may have room for their waiting forwards.
	forwardTurns map[*stream]bool
	blocked      map[string]bool
	banned       map[address.Address]bool
	// cancelledThrough has the rows of tableCancelledForwards.
	cancelledThrough map[forwardPath]uint64
	// quarantinedCount is the number of rows in tableQuarantine.
	quarantinedCount int

	timers destinationHeap
	// sleepUntil is when the scheduler wakes at the latest, or zero for never.
	sleepUntil time.Time
	// retryWakeAt is the same for runRetries.
	retryWakeAt time.Time
	// strangerAttemptCount attempts are running for domains that have never answered,
	// and waitingStrangers has the destinations that wait for one to end.
	strangerAttemptCount int
	waitingStrangers     list.List
	// startAttempt is set while Run is running.
	startAttempt func(*stream)
}

func newEmptyQueue(options Options) *Queue {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.ExpiryClock = cmp.Or(options.ExpiryClock, options.Clock)
	options.Slots = cmp.Or(options.Slots, NewSlots(options.Clock, options.Domain, 0))
	newSignal := func() chan struct{} { return make(chan struct{}, 1) }
	q := &Queue{
		options: options, handlers: map[Kind]ResultHandler{}, epoch: rand.Uint64() | 1, storeEpoch: options.Store.GetPosition().Epoch,
		wakeScheduler: newSignal(), wakeRetries: newSignal(), wakeForwards: newSignal(), wakeCleanUp: newSignal(),
		wakeCheckpoint: newSignal(), hastenCheckpoint: newSignal(), pageSlot: newSignal(),
		epochEnds: map[uint64]uint64{}, windowUsage: map[account]int64{}, destinations: map[string]*destination{},
		dirtyStreams: map[*stream]bool{}, forwardTurns: map[*stream]bool{}, blocked: map[string]bool{},
		banned: map[address.Address]bool{}, cancelledThrough: map[forwardPath]uint64{},
	}
	budgetBytes := int64(fullWindowBudget)
	if options.Memory != nil {
		budgetBytes = min(options.Memory.GetStats().Total, fullWindowBudget)
	}
	for kind, limits := range streamLimits {
		q.windows[kind].maxBytes = limits.windowBytes * budgetBytes / fullWindowBudget
	}
	// The store and the program take most of a small relay's memory, so the largest window shrinks faster.
	q.windows[StreamUpdate].maxBytes = q.windows[StreamUpdate].maxBytes * max(budgetBytes, fullWindowBudget/4) / fullWindowBudget
	return q
}

// LoadStats summarizes the readable part of a stopped relay's queue, and writes nothing.
func LoadStats(ctx context.Context, options Options) (Stats, error) {
	q := newEmptyQueue(options)
	err := options.Store.View(ctx, func(reader store.Reader) error {
		_, err := q.loadState(reader)
		return err
	})
	if isDamage(err) {
		err = nil
	}
	stats := q.Stats()
	stats.PendingDeliveries += stats.QuarantinedMessages // Each has at least one recipient.
	return stats, err
}

// New rebuilds the state of each destination from the store. No other Queue
// may be using that store.
func New(ctx context.Context, options Options) (*Queue, error) {
	q := newEmptyQueue(options)
	var damaged []*entry
	err := options.Store.View(ctx, func(reader store.Reader) (err error) {
		damaged, err = q.loadState(reader)
		return err
	})
	if err == nil && len(damaged) > 0 {
		err = q.dropDamaged(ctx, damaged)
	}
	if err != nil {
		return nil, fmt.Errorf("load delivery queue: %w", err)
	}
	return q, nil
}

// loadState reads the streams and the log, and no row of a backlog. It returns the entries
// that it cannot read.
func (q *Queue) loadState(reader store.Reader) (damaged []*entry, _ error) {
	now := q.options.ExpiryClock.Now()
	head, err := loadHead(reader)
	if err != nil {
		return nil, err
	}
	q.epochEnds[head.Epoch], q.lastSequence, q.loadedSequence = head.Sequence, head.Sequence, head.Sequence
	quarantined, quarantineErr := listQuarantined(reader)
	q.quarantinedCount = len(quarantined)
	err = errors.Join(
		quarantineErr,
		scanTable(reader, tableEpochs, func(key *store.KeyDecoder, _ []byte) error {
			epoch := key.ReadUint64()
			q.epochEnds[epoch] = key.ReadUint64()
			return nil
		}),
		scanTable(reader, tableBlocked, func(key *store.KeyDecoder, _ []byte) error {
			q.blocked[key.ReadString()] = true
			return nil
		}),
		scanTable(reader, tableBanned, func(key *store.KeyDecoder, _ []byte) error {
			q.banned[address.Address(key.ReadString())] = true
			return nil
		}),
		scanTable(reader, tableCancelledForwards, q.loadCancellation),
		scanTable(reader, tableStreams, func(key *store.KeyDecoder, value []byte) error {
			domain, kind := key.ReadString(), Stream(key.ReadUint8())
			row, err := decodeStreamRow(value)
			if err != nil || kind >= StreamCount {
				return errors.Join(fmt.Errorf("stream %d has an invalid row", kind), err)
			}
			d := q.ensureDestination(domain)
			d.streams[kind].streamRow = row
			// The probes of all destinations are spread, since each may need a handshake.
			d.pingAt = now.Add(rand.N(time.Minute))
			return nil
		}),
		q.loadOutages(reader, now), q.loadWaitingForwards(reader))
	if err == nil {
		damaged, err = q.loadLog(reader, now)
	}
	for _, d := range q.destinations {
		for kind := range d.streams {
			// The destination may have more than the saved cursor says.
			s := &d.streams[kind]
			if s.needsProbe = s.hasPending(); s.needsProbe && s.kind == StreamUpdate {
				s.recovery = recoveryReadMark
			}
		}
	}
	return damaged, err
}

// HandleResults sets the handler for kind. Call it before Append and Run. The
// outcomes of a kind without a handler are dropped.
func (q *Queue) HandleResults(kind Kind, handler ResultHandler) {
	q.handlers[kind] = handler
}

// Run delivers until ctx ends, and returns nil after all attempts have ended and the
// cursors are saved. It may be called once.
func (q *Queue) Run(ctx context.Context) error {
	var running sync.WaitGroup
	var attemptPool stack.Pool
	defer attemptPool.Close()
	q.mutex.Lock()
	q.startAttempt = func(s *stream) {
		running.Add(1)
		attemptPool.Go(func() {
			defer running.Done()
			q.runAttempt(ctx, s)
		})
	}
	now := q.options.ExpiryClock.Now()
	for _, d := range q.destinations {
		q.schedule(d, now)
	}
	q.mutex.Unlock()
	for _, run := range []func(context.Context){q.runCheckpoints, q.runRetries, q.runForwardTurns, q.runCleanUps, q.runQuarantine} {
		running.Go(func() { run(ctx) })
	}

	q.runScheduler(ctx)

	q.mutex.Lock()
	q.startAttempt = nil
	q.mutex.Unlock()
	running.Wait()
	if q.hasCheckpointWork() {
		// After a failure the marks restore the cursors.
		_ = q.options.Store.Update(context.WithoutCancel(ctx), q.writeCheckpoint)
	}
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
