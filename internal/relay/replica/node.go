package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
)

const (
	// DefaultMaxLogBytes is the default of Options.MaxLogBytes.
	DefaultMaxLogBytes  = 256 << 20
	defaultMaxAbsence   = 5 * time.Minute
	defaultTickInterval = 100 * time.Millisecond
	// electionTicks is the least silence after which a follower campaigns.
	electionTicks = 10
	// stallTicks is longer than any election timeout.
	stallTicks = 3 * electionTicks
	// resumeTicks is the last part of stallTicks, during which the process must be running.
	resumeTicks = 5
	// inboxCapacity bounds the received messages that wait for the Raft loop.
	inboxCapacity = 64
)

// Options configure a Node.
type Options struct {
	// Membership is the content of the file at MembershipPath, which the node
	// rewrites when it learns of a replacement.
	Membership     Membership
	MembershipPath string
	// StoreDirectory holds the store with the log and the snapshots in transit, and
	// Directory what earlier releases kept beside it.
	StoreDirectory, Directory string
	// Store configures the store. Its FS and Logger also serve the node.
	Store store.Options
	// Listener accepts the connections of the other nodes. The Node closes it.
	Listener net.Listener
	// Dial connects to the other nodes. The default is a net.Dialer.
	Dial network.DialFunc
	// IsFounder skips the recovery. Only the process that has just called
	// Found, and served from the store until then, may set it.
	IsFounder bool
	// MaxLogBytes bounds the log. A node that is further behind gets a
	// snapshot, during which the log may grow to eight times the size.
	MaxLogBytes int64
	// MaxAbsence is how long the log may also grow to that size for a node that has become unreachable.
	MaxAbsence time.Duration
	// TickInterval is the heartbeat interval, and a tenth of the election timeout.
	TickInterval time.Duration
	// CPUMeter lets a leader that is short of CPU time hand over. The default is a governor.Meter.
	CPUMeter CPUMeter

	// Lead runs the relay's services on database until ctx ends, which it does
	// when the node stops being the leader. Calls never overlap. If it returns
	// early, the node hands the leadership over.
	Lead func(ctx context.Context, database *store.Store) error
	// Serve takes a user's connection on the leader. It must not block for long.
	Serve func(network.Service, net.Conn)
	// CallHandlers serve [Node.Call], by the name of the call.
	CallHandlers map[string]CallHandler
}

// Node is one of the three nodes of a relay. It is safe for concurrent use.
type Node struct {
	options   Options
	id        uint64
	logger    *slog.Logger
	tlsConfig *tls.Config
	peers     map[uint64]*peer

	// ctx ends when the node is closed or has failed.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// inbox holds the functions that the Raft loop is to run.
	inbox chan func(*loop) error

	disk      atomic.Pointer[store.Disk]
	clusterID atomic.Pointer[string]
	// isSoleVoter is set while this node leads a relay that is growing.
	isSoleVoter atomic.Bool
	// stopRepairs ends the repairs of disk. It belongs to the Raft loop.
	stopRepairs func()
	state       atomic.Pointer[publishedState]
	// publishMutex serializes the writers of state.
	publishMutex sync.Mutex
	isSlow       atomic.Bool
	// tickCount counts the ticks of the Raft loop.
	tickCount atomic.Uint64
	// leadMutex serializes the calls of Options.Lead.
	leadMutex sync.Mutex
	// stagingMutex is held while the staging directory holds a snapshot.
	stagingMutex sync.Mutex
	// incomingSnapshot is the connection of the latest transfer to this node.
	incomingSnapshot connectionSlot
	// membershipMutex guards options.Membership.
	membershipMutex sync.Mutex
	// isCommandRunning is set while this node replaces or retires others.
	isCommandRunning atomic.Bool
	// openRetirementTerm, unless 0, is the MaxTerm of a retirement that a peer may have stored without
	// answering. It belongs to the command that has set isCommandRunning.
	openRetirementTerm uint64

	closeErr error // set by the Raft loop as it ends
}

// Start opens the node's store and log, and returns without waiting for a peer.
func Start(options Options) (*Node, error) {
	if reason := options.Membership.Retirement; reason != "" && !options.Membership.AwaitsStop {
		return nil, errors.Join(fmt.Errorf("%s; its directory can be deleted", reason), options.Listener.Close())
	}
	options.applyDefaults()
	n := &Node{
		options: options, id: options.Membership.Node, logger: options.Store.Logger,
		peers: map[uint64]*peer{}, inbox: make(chan func(*loop) error, inboxCapacity),
	}
	for id := uint64(1); id <= NodeCount; id++ {
		if id != n.id {
			n.peers[id] = newPeer(id)
		}
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(n.ctx, func() { options.Listener.Close() })
	n.tlsConfig = n.buildTLSConfig()
	lock, err := n.lockDirectory()
	if err != nil {
		n.cancel(err)
		return nil, err
	}
	raftLoop, err := openLoop(n)
	if err != nil {
		n.cancel(err)
		return nil, errors.Join(err, lock.Close())
	}
	n.goroutines.Go(func() {
		err := raftLoop.run()
		n.cancel(err)
		n.closeErr = errors.Join(err, raftLoop.close(), lock.Close())
	})
	n.goroutines.Go(n.acceptPeers)
	for _, remote := range n.peers {
		n.goroutines.Go(func() { n.maintainStream(remote) })
	}
	return n, nil
}

func (o *Options) applyDefaults() {
	o.Store = o.Store.ApplyDefaults()
	o.MaxLogBytes = cmp.Or(o.MaxLogBytes, DefaultMaxLogBytes)
	o.MaxAbsence = cmp.Or(o.MaxAbsence, defaultMaxAbsence)
	o.TickInterval = cmp.Or(o.TickInterval, defaultTickInterval)
	if o.CPUMeter == nil {
		o.CPUMeter = governor.Meter{}
	}
	if o.Dial == nil {
		o.Dial = new(net.Dialer).DialContext
	}
}

// Done is closed when the node has been closed, or has stopped because its disk
// failed or it was replaced. Close then returns the cause.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// GetDisk returns the node's copy of the store. The node closes it and opens another
// when it installs a snapshot.
func (n *Node) GetDisk() *store.Disk { return n.disk.Load() }

// Close hands the leadership over, if the node has it, and stops the node.
func (n *Node) Close() error {
	ctx, cancel := context.WithTimeout(n.ctx, n.getElectionTimeout())
	defer cancel()
	if n.state.Load().Role == RoleLeader && n.enqueue(ctx, (*loop).transferLeadership) == nil {
		_, _ = n.waitForState(ctx, func(state *publishedState) bool { return state.Leader != n.id && state.Leader != 0 })
	}
	n.cancel(net.ErrClosed)
	n.options.Listener.Close()
	n.goroutines.Wait()
	return n.closeErr
}

// enqueue has the Raft loop call function. An error from function stops the node.
func (n *Node) enqueue(ctx context.Context, function func(*loop) error) error {
	select {
	case n.inbox <- function:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// call is enqueue, and also waits until function has returned.
func (n *Node) call(function func(*loop) error) error {
	done := make(chan error, 1)
	_ = n.enqueue(n.ctx, func(l *loop) error { // A failure ends the wait below too.
		err := function(l)
		done <- err
		return err
	})
	select {
	case err := <-done:
		return err
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

func (n *Node) getElectionTimeout() time.Duration { return electionTicks * n.options.TickInterval }

// sleep waits for duration, or until ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
