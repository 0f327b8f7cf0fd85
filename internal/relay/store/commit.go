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

// A group ends at any of these limits, which bounds the latency of its first member.
// Urgent transactions may fill it to twice the bytes and the time.
const (
	maxGroupRequests = 1024
	maxGroupBytes    = 512 << 10
	maxGroupTime     = 20 * time.Millisecond
	// urgentGroupTime is the execution time after which a group with an urgent
	// member takes no other transaction. It is about that of an fsync.
	urgentGroupTime = 2 * time.Millisecond
)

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
// They run on the store's goroutine, so they must not block, use the network,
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

// UpdateUrgently is like Update, but overtakes the waiting transactions, unless its
// owner has used up its share, and shortens its group. It is for chat.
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
	members   []*request
	hasUrgent bool
	// elapsed is the execution time of members.
	elapsed time.Duration
}

// isOpen reports whether the group takes any transaction, and not only urgent ones.
func (g *group) isOpen(byteCount int) bool {
	return byteCount < maxGroupBytes && g.elapsed < maxGroupTime && (!g.hasUrgent || g.elapsed < urgentGroupTime)
}

// runCommitLoop commits each group itself, which costs no wake-up. Only when requests
// are left waiting does it execute the next group during the commit.
func (s *Store) runCommitLoop() {
	defer close(s.stopped)
	var current group
	var pace pacer
	var buffer []byte
	for s.committing != nil || s.requests.waitUntilDue() {
		if s.executeRequests(&current); s.committing != nil {
			s.finishCommit(<-s.commitResult)
			s.executeRequests(&current)
		}
		if len(current.members) == 0 {
			continue
		}
		now := time.Now()
		s.requests.delayUntil(now.Add(pace.chooseInterval(now, current.members, s.overlay.byteCount)))
		changes, err := s.overlay.sealChanges(buffer)
		// A localLog keeps nothing, and its commit has ended before the next group is sealed.
		if _, isLocal := s.log.(localLog); isLocal && changes != nil && cap(changes) <= 4*maxGroupBytes {
			buffer = changes
		}
		s.committing, s.failure, current = current.members, cmp.Or(s.failure, err), group{}
		switch {
		case s.failure != nil:
			s.finishCommit(s.failure)
		case changes == nil:
			// The members' results may depend on what another leader has written.
			finishRequests(s.committing, s.log.Confirm(context.Background()))
			s.overlay.sealed.reset()
			s.committing = nil
		case s.requests.isDue():
			commitCount.Add(1)
			go func() { s.commitResult <- s.log.Commit(changes) }()
		default:
			commitCount.Add(1)
			s.finishCommit(s.log.Commit(changes))
		}
	}
}

// finishCommit also ends the failed and read-only transactions of the group, whose
// result may depend on an earlier write of it.
func (s *Store) finishCommit(err error) {
	s.failure = err
	s.overlay.sealed.reset()
	finishRequests(s.committing, err)
	s.committing = nil
}

func finishRequests(requests []*request, commitErr error) {
	for _, pending := range requests {
		pending.finish(commitErr)
	}
	transactionCount.Add(len(requests))
}

// executeRequests runs waiting requests against the overlay, and adds them to current.
func (s *Store) executeRequests(current *group) {
	for len(current.members) < maxGroupRequests && s.overlay.byteCount < 2*maxGroupBytes && current.elapsed < 2*maxGroupTime {
		if len(s.commitResult) > 0 {
			s.finishCommit(<-s.commitResult)
		}
		pending := s.requests.pop(current.isOpen(s.overlay.byteCount))
		if pending == nil {
			return
		}
		previousBytes, start := s.overlay.byteCount, time.Now()
		s.executeRequest(pending)
		elapsed := time.Since(start)
		current.members, current.hasUrgent, current.elapsed = append(current.members, pending), current.hasUrgent || pending.isUrgent, current.elapsed+elapsed
		s.requests.charge(pending, costPerTransaction+elapsed+time.Duration(s.overlay.byteCount-previousBytes)*costPerByte)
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
