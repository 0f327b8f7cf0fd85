package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"example.org/vostok/internal/relay/counter"
)

// A group takes no more transactions of a class, urgent or ordinary, once those have
// reached any of these limits. That bounds the latency of its first member.
const (
	maxGroupRequests = 1024
	maxGroupBytes    = 512 << 10
	maxGroupTime     = 20 * time.Millisecond
	// urgentGroupTime is the execution time that ordinary transactions get in a group with
	// urgent ones, unless those take longer. It is about that of an fsync.
	urgentGroupTime = 2 * time.Millisecond
)

// maxRetainedChangeBytes bounds the buffer that the commit loop keeps. The last member of a group, such as
// a full batch of updates, can be several times maxGroupBytes.
const maxRetainedChangeBytes = 8 << 20

// A transaction is charged its execution time, and these for its share of a commit.
const costPerTransaction, costPerByte = 10 * time.Microsecond, 10 * time.Nanosecond

// MaxTransactionBytes bounds the rows and blobs that one transaction writes, and so
// the entries of the replicated log.
const MaxTransactionBytes = 32 << 20

// ErrTooLarge means that a transaction wrote more than MaxTransactionBytes.
var ErrTooLarge = errors.New("transaction is too large")

var (
	transactionCount = counter.New("transactions", "Transactions that the store ran, also those that failed or wrote nothing.")
	commitCount      = counter.New("commits", "Groups of transactions that wrote something.")
)

// Update runs function as one atomic transaction and returns after its fsync.
//
// Functions run one at a time and see all earlier writes. Those of one [Owner] run
// in arrival order, and owners share the commit time equally.
// While the store is busy, those of clients and peers wait up to 50 ms to share an fsync.
// They run on a goroutine of the store, so they must not block, use the network,
// or call Update or View. If function returns an error or panics, or if ctx
// ends before function starts, the transaction has no effect. Once function
// has started, Update waits for the outcome whatever happens to ctx.
//
// If the disk fills up, the transactions in progress wait for room, and later
// ones fail with ErrDiskFull. After any other storage error the outcome of
// those in progress is unknown, and every later Update fails until the store is
// reopened.
func (s *Store) Update(ctx context.Context, function func(*Tx) error) error {
	return s.UpdateWithin(ctx, 0, function)
}

// UpdateWithin is like Update, but waits up to maxDelay of real time for another
// transaction to share an fsync with. It is for writes that no peer waits for.
func (s *Store) UpdateWithin(ctx context.Context, maxDelay time.Duration, function func(*Tx) error) error {
	return s.submitRequest(&request{ctx: ctx, maxDelay: maxDelay, function: function})
}

// UpdateUrgently is like Update, but overtakes the ordinary transactions, and shortens
// its group. It is for chat, and for work that the ordinary ones depend on.
func (s *Store) UpdateUrgently(ctx context.Context, function func(*Tx) error) error {
	return s.submitRequest(&request{ctx: ctx, isUrgent: true, function: function})
}

var commitLatency = counter.NewHistogram("commit_latency", "Time until a write that a user or peer waits for is durable.")

func (s *Store) submitRequest(pending *request) error {
	if pending.maxDelay == 0 {
		defer commitLatency.ObserveSince(time.Now())
	}
	if err := s.gate.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	if s.disk.fs.blockedCount.Load() > 0 {
		return ErrDiskFull
	}
	if err := pending.ctx.Err(); err != nil {
		return err
	}
	pending.done = make(chan struct{})
	s.requests.push(pending)
	<-pending.done
	return pending.err
}

// group is the transactions that share one commit.
type group struct {
	members          []*request
	urgent, ordinary groupUsage
}

// groupUsage is what the members of one class have taken.
type groupUsage struct {
	requestCount, byteCount int
	elapsed                 time.Duration
}

func (u groupUsage) isOpen() bool {
	return u.requestCount < maxGroupRequests && u.byteCount < maxGroupBytes && u.elapsed < maxGroupTime
}

func (g *group) allowsOrdinary() bool {
	return g.ordinary.isOpen() && (g.urgent.requestCount == 0 || g.ordinary.elapsed < max(urgentGroupTime, g.urgent.elapsed))
}

// runCommitLoop commits each group itself, which costs no wake-up.
func (s *Store) runCommitLoop() {
	defer close(s.stopped)
	var pace pacer
	var buffer []byte
	ahead := s.startLookahead()
	defer ahead.close()
	for len(s.group.members) > 0 || s.requests.waitUntilDue(nil) {
		s.executeRequests(nil)
		current := s.group
		if s.group = (group{}); len(current.members) == 0 {
			continue
		}
		now := time.Now()
		s.requests.startCommit(now.Add(pace.chooseInterval(now, current.members, s.overlay.byteCount)), current.ordinary.requestCount > 0)
		committedHistory := s.advancePosition()
		changes, err := s.overlay.sealChanges(buffer)
		if changes != nil && cap(changes) <= maxRetainedChangeBytes {
			buffer = changes
		}
		switch s.failure = cmp.Or(s.failure, err); {
		case s.failure != nil:
			err = s.failure
		case changes == nil:
			// The members' results may depend on what another leader has written.
			err = s.log.Confirm(context.Background())
		default:
			commitCount.Add(1)
			// After one small transaction, the queue is likely to stay empty.
			err = ahead.runDuring(len(current.members) > 1 || !current.ordinary.isOpen(), func() error { return s.log.Commit(changes) })
			if s.failure = err; err == nil {
				s.history.Store(&committedHistory)
			}
		}
		if s.overlay.sealed.reset(); s.failure != nil {
			buffer = nil // The log may still be reading it.
		}
		s.requests.finishGroup(current.members, current.ordinary.elapsed+time.Since(now))
		// The result of a failed or read-only transaction may depend on an earlier write of the group.
		for _, pending := range current.members {
			pending.finish(err)
		}
		transactionCount.Add(len(current.members))
	}
}

// lookahead is a goroutine that runs the transactions of the next group while the commit loop
// waits for a commit. Only one of the two uses the fields of the commit loop at a time.
type lookahead struct {
	// started receives a channel that is closed when the commit has ended.
	started chan (<-chan struct{})
	stopped signal
}

func (s *Store) startLookahead() lookahead {
	ahead := lookahead{make(chan (<-chan struct{}), 1), newSignal()}
	go func() {
		for committed := range ahead.started {
			for hasGrown := true; hasGrown && s.requests.waitUntilDue(committed); {
				hasGrown = s.executeRequests(committed)
			}
			ahead.stopped.notify()
		}
	}()
	return ahead
}

// runDuring calls commit, and runs transactions meanwhile if isEnabled.
func (a lookahead) runDuring(isEnabled bool, commit func() error) error {
	if isEnabled {
		committed := make(chan struct{})
		a.started <- committed
		defer func() {
			close(committed)
			<-a.stopped
		}()
	}
	return commit()
}

func (a lookahead) close() { close(a.started) }

// executeRequests runs the waiting requests that fit into s.group against the overlay, until
// stop is closed. stop may be nil.
func (s *Store) executeRequests(stop <-chan struct{}) (hasGrown bool) {
	for current := &s.group; ; hasGrown = true {
		select {
		case <-stop:
			return hasGrown
		default:
		}
		previousBytes, start := s.overlay.byteCount, time.Now()
		pending := s.requests.pop(start, current.urgent.isOpen(), current.allowsOrdinary())
		if pending == nil {
			return hasGrown
		}
		s.executeRequest(pending)
		usage, byteCount, elapsed := &current.ordinary, s.overlay.byteCount-previousBytes, time.Since(start)
		if current.members = append(current.members, pending); pending.isUrgent {
			usage = &current.urgent
		}
		*usage = groupUsage{usage.requestCount + 1, usage.byteCount + byteCount, usage.elapsed + elapsed}
		s.requests.charge(pending, costPerTransaction+elapsed+time.Duration(byteCount)*costPerByte)
	}
}

func (s *Store) executeRequest(pending *request) {
	if pending.err = pending.ctx.Err(); pending.err != nil || s.failure != nil {
		return
	}
	tx := &Tx{overlay: s.overlay, space: s.disk.space}
	tx.blobReader = blobReader{rows: tx, disk: s.disk, cache: s.blobs, uncommitted: s.overlay}
	previousBytes := s.overlay.byteCount
	pending.err = s.callFunction(pending.function, tx)
	if byteCount := s.overlay.byteCount - previousBytes; pending.err == nil && byteCount > MaxTransactionBytes {
		pending.err = fmt.Errorf("%w: it writes %d bytes, and the limit is %d", ErrTooLarge, byteCount, MaxTransactionBytes)
	}
	if pending.err == nil {
		pending.callbacks = tx.callbacks
	}
	s.overlay.endTransaction(pending.err == nil)
}

func (s *Store) callFunction(function func(*Tx) error, tx *Tx) (err error) {
	defer func() {
		if value := recover(); value != nil {
			s.logger.Error("transaction panicked", "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("transaction panicked: %v", value)
		}
	}()
	return function(tx)
}

func (r *request) finish(commitErr error) {
	defer close(r.done)
	if commitErr != nil {
		r.err = commitErr
		return
	}
	for _, callback := range r.callbacks {
		callback()
	}
}
