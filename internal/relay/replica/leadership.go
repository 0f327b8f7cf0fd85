package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"example.org/vostok/internal/relay/store"
)

// ErrNotLeader is the error of a store operation on a node that is not the
// leader, or that stopped being the leader while the operation ran. A write
// may or may not have taken effect.
var ErrNotLeader = errors.New("this node is not the leader")

// leadership is one term as the leader. It implements store.Log.
type leadership struct {
	term uint64
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelFunc
	// proposals and reads are read by the Raft loop.
	proposals chan proposal
	reads     chan chan<- struct{}

	// The remaining fields belong to the Raft loop.

	// isServing is set once the store has applied all entries of earlier terms.
	isServing bool
	// hasRecordedLoss is set at the election, if at all.
	hasRecordedLoss bool
	// database is nil until the services have started.
	database *store.Store
	speed    leaderSpeed
	batch    appendBatch
	// preferredSuccessor is 0, or the follower that was measured to be faster.
	preferredSuccessor uint64
	// firstTransferAt is zero until the leader has asked a follower to take over.
	firstTransferAt time.Time
	// pendingWrites are finished, in order, as their entries are applied.
	pendingWrites []pendingWrite
	// pendingReads wait for the heartbeat round with number readRound.
	pendingReads []chan<- struct{}
	readRound    uint64
	// waitingReads are confirmed by the next entry, or get a round at readTimer.
	waitingReads []chan<- struct{}
	readTimer    *time.Timer
	// isBusy is set by a read that meets a commit, and cleared by one that waits in vain.
	isBusy bool
}

type proposal struct {
	changes []byte
	applied chan<- struct{}
}

type pendingWrite struct {
	applied   chan<- struct{}
	startedAt time.Time
	byteCount int
	// reads began before the entry was proposed.
	reads []chan<- struct{}
}

const (
	// maxReadsPerRound is the capacity of the queue for the next round.
	maxReadsPerRound = 1024
	// maxReadDelay is how long a read on a busy leader waits to share the round of a write.
	maxReadDelay = 20 * time.Millisecond
)

func newLeadership(ctx context.Context, term uint64) *leadership {
	l := &leadership{term: term, proposals: make(chan proposal), reads: make(chan chan<- struct{}, maxReadsPerRound)}
	l.readTimer, l.batch.hedgeTimer = time.NewTimer(0), time.NewTimer(0)
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

// Commit returns once a majority has changes durably and the store has applied
// them.
func (l *leadership) Commit(changes []byte) error {
	applied := make(chan struct{})
	select {
	case l.proposals <- proposal{changes, applied}:
	case <-l.ctx.Done():
	}
	return l.waitUntilClosed(context.Background(), applied)
}

// Confirm returns once a majority has answered a heartbeat or an entry that was sent after
// the call began. No write was acknowledged by a later leader before then, and
// this leader applies its own writes before it acknowledges them, so the store
// is current. No clock is involved.
func (l *leadership) Confirm(ctx context.Context) error {
	confirmed := make(chan struct{})
	select {
	case l.reads <- confirmed:
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return l.waitUntilClosed(ctx, confirmed)
}

func (l *leadership) waitUntilClosed(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-l.ctx.Done():
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// end makes every operation on the term's store fail, and waits for those in progress.
func (l *leadership) end() error {
	if l.cancel(); l.database == nil {
		return nil
	}
	return l.database.Close()
}

// startServices runs the relay's services for the rest of the term.
func (l *loop) startServices() {
	n, current := l.node, l.leadership
	// The term's services also end when the node is withdrawn.
	l.publishState()
	context.AfterFunc(n.state.Load().leaderContext, current.cancel)
	database := l.log.disk.NewStore(current)
	current.database = database
	n.goroutines.Go(func() {
		n.leadMutex.Lock()
		defer n.leadMutex.Unlock()
		var err error
		if current.hasRecordedLoss {
			err = storeLossTerm(current.ctx, database, current.term)
		}
		if err == nil {
			err = n.options.Lead(current.ctx, database)
		}
		if err != nil && current.ctx.Err() == nil {
			n.logger.Error("the leader's services failed", "error", err)
			sleep(current.ctx, n.getElectionTimeout())
		}
		_ = n.enqueue(n.ctx, func(l *loop) error { return l.resign(current) }) // It fails only if the node has stopped.
	})
}

// resign ends a term without a successor. Raft has no call for that, so
// the node starts Raft again from its disk, as a follower.
func (l *loop) resign(stopped *leadership) error {
	if err := l.processReady(); err != nil || l.leadership != stopped {
		return err
	}
	if err := l.startRaft(); err != nil {
		return err
	}
	return l.updateLeadership()
}

func (l *leadership) encodeReadRound() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.readRound)
}

// takeReads returns the reads that have begun and belong to no round.
func (l *leadership) takeReads() []chan<- struct{} {
	reads := l.waitingReads
	for l.waitingReads = nil; len(l.reads) > 0; {
		reads = append(reads, <-l.reads)
	}
	l.readTimer.Stop()
	return reads
}

func closeAll(channels []chan<- struct{}) {
	for _, channel := range channels {
		close(channel)
	}
}
