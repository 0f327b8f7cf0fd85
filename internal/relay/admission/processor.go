package admission

import (
	"container/list"
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/peer"
)

const (
	// A window lasts for minWindow, or for 1/minWindowShare of the yield before it if that is longer.
	minWindow, minWindowShare = 2 * time.Millisecond, 8
	// A lane that has had waiters for maxBurstDuration keeps only maxStandingHandshakes. Those are served
	// before their clients try other nodes or give up.
	maxBurstDuration, maxStandingHandshakes = time.Second, 128
	// All of a relay's devices and links connect after its start or an election. That burst ends by itself, and
	// a refusal would delay each by a backoff, so nothing is refused for startBurstDuration.
	startBurstDuration = 5 * time.Second
	// A turn serves one handshake, or a few inputs. The first firstInputCount inputs of a connection count
	// for little, so that the work of admitted connections is done before more are admitted.
	turnCost, inputCost, firstInputCost, firstInputCount = 16, 4, 1, 16
	// Those have priority until newConnectionAge. So have maxQuietInputs of a connection that was quiet for
	// a round, or at least for minQuietTime.
	newConnectionAge, maxQuietInputs, minQuietTime = time.Second, 3, 200 * time.Millisecond
	// A shorter first read is a probe, or only the start of a ClientHello.
	minHelloBytes = 256
	// maxInputBytes of a continuous transfer count as one input.
	maxInputBytes = 64 << 10
)

var (
	handshakeCount     = counter.New("handshakes", "TLS handshakes on the public ports.")
	shedCount          = counter.New("shed_handshakes", "TLS handshakes that were refused for a lack of processor time.")
	processorWaitCount = counter.New("processor_waits", "Handshakes and inputs of users that waited until the relay had finished earlier work.")
)

// processorQueue admits users' work at the rate at which the relay finishes it. Go's scheduler has no
// priorities, so each step of Raft, of a commit or of a link waits for every runnable goroutine. The
// queue keeps those few: it admits work during a short window, and opens the next only after a
// yield of the processor, in which all that was runnable has run.
type processorQueue struct {
	mutex      sync.Mutex
	windowEnd  time.Time
	isYielding bool
	// waitedAt is the latest start of a wait.
	waitedAt time.Time
	// grantedCount counts the waiters that have their turn and have not run yet. Each passes it on.
	grantedCount int
	// lanes take turns. They include every lane with a waiter.
	lanes []*lane
}

// lane has the waiters for one kind of work. It serves priority and then backlog, each in order of arrival.
type lane struct {
	priority, backlog list.List
	// priorityClients has the clients of the handshakes in priority, of which each has one at most.
	priorityClients map[budget.Owner]bool
	// busySince is when the lane was last empty.
	busySince time.Time
	// servedCost is that of the waiters that were served in the current turn.
	servedCost int
}

type waiter struct {
	connection *connection
	arrivedAt  time.Time
	cost       int
	// decision gets true for a turn, and false for a refusal.
	decision chan bool
}

// waitForTurn returns false for a refusal. Unless the caller can go on at once, it calls enqueue with
// the mutex held, which adds a waiter to own.
func (q *processorQueue) waitForTurn(own *lane, enqueue func() *waiter) bool {
	q.mutex.Lock()
	if q.isYielding || q.grantedCount > 0 {
		if !slices.Contains(q.lanes, own) {
			q.lanes = append(q.lanes, own)
		}
		waiting := enqueue()
		q.waitedAt = waiting.arrivedAt
		q.mutex.Unlock()
		if processorWaitCount.Add(1); !<-waiting.decision {
			return false
		}
		q.mutex.Lock()
		q.grantedCount--
	}
	defer q.mutex.Unlock()
	if q.isYielding {
		return true
	}
	if start := time.Now(); !start.Before(q.windowEnd) {
		q.isYielding = true
		q.mutex.Unlock()
		runtime.Gosched()
		q.mutex.Lock()
		q.isYielding, q.windowEnd = false, time.Now().Add(max(minWindow, time.Since(start)/minWindowShare))
	}
	// The next waiter runs when this one blocks, or on an idle processor.
	for len(q.lanes) > 0 && q.grantedCount < processorCount {
		q.grantTurn()
	}
	return true
}

// grantTurn serves or removes the first lane.
func (q *processorQueue) grantTurn() {
	first := q.lanes[0]
	next := first.takeWaiter(&first.priority, &first.backlog)
	if next == nil {
		q.lanes, first.servedCost = slices.Delete(q.lanes, 0, 1), 0
		return
	}
	if next.connection.isClosed.Load() { // It needs no turn.
		next.decision <- false
		return
	}
	if first.servedCost += next.cost; first.servedCost >= turnCost {
		q.lanes, first.servedCost = append(slices.Delete(q.lanes, 0, 1), first), 0
	}
	q.grantedCount++
	next.decision <- true
}

func (l *lane) countWaiters() int { return l.priority.Len() + l.backlog.Len() }

func (l *lane) addWaiter(from *connection, cost int, hasPriority bool) *waiter {
	added := &waiter{connection: from, arrivedAt: time.Now(), cost: cost, decision: make(chan bool, 1)}
	if l.countWaiters() == 0 {
		l.busySince = added.arrivedAt
	}
	if hasPriority {
		l.priority.PushBack(added)
	} else {
		l.backlog.PushBack(added)
	}
	return added
}

// addHandshake refuses the oldest waiters of a lane that is too long for more than a burst.
func (l *lane) addHandshake(from *connection) *waiter {
	if l.priorityClients == nil {
		l.priorityClients = map[budget.Owner]bool{}
	}
	added := l.addWaiter(from, turnCost, !l.priorityClients[from.origin.client])
	l.priorityClients[from.origin.client] = true
	isBurst := added.arrivedAt.Sub(l.busySince) <= maxBurstDuration || added.arrivedAt.Sub(from.gate.startedAt) <= startBurstDuration
	for l.countWaiters() > maxStandingHandshakes && !isBurst {
		l.takeWaiter(&l.backlog, &l.priority).decision <- false
	}
	return added
}

// takeWaiter removes the oldest waiter of the first of queues that has one, or returns nil.
func (l *lane) takeWaiter(queues ...*list.List) *waiter {
	for _, queue := range queues {
		if queue.Len() > 0 {
			taken := queue.Remove(queue.Front()).(*waiter)
			if queue == &l.priority {
				delete(l.priorityClients, taken.connection.origin.client)
			}
			return taken
		}
	}
	return nil
}

// inputState is the part of a connection that only its reader uses.
type inputState struct {
	// admittedAt is when the handshake had its turn, or zero.
	admittedAt time.Time
	// byteCount is the size of the current input, or 0 if the last read has emptied the socket.
	byteCount int
	// lastAt is the end of the last wait for a turn, and count the number of waits since the connection was quiet.
	lastAt time.Time
	count  int
	// totalCount counts all inputs.
	totalCount int
}

// admitInput follows a read of count bytes from a user who has logged in. isComplete means that no more were available.
func (c *connection) admitInput(count int, isComplete bool) {
	state, inputs := &c.input, &c.gate.inputs
	isNew := state.byteCount == 0
	if state.byteCount += count; isComplete || state.byteCount >= maxInputBytes {
		state.byteCount = 0
	}
	if !isNew {
		return
	}
	state.totalCount++
	hasWaited := false
	c.gate.processors.waitForTurn(inputs, func() *waiter {
		// A round lasts from the arrival of the oldest waiter in the backlog.
		quietSince := time.Now().Add(-minQuietTime)
		if oldest := inputs.backlog.Front(); oldest != nil && oldest.Value.(*waiter).arrivedAt.Before(quietSince) {
			quietSince = oldest.Value.(*waiter).arrivedAt
		}
		if state.count++; state.lastAt.Before(quietSince) {
			state.count = 1
		}
		hasWaited = true
		if state.totalCount > firstInputCount {
			return inputs.addWaiter(c, inputCost, state.count <= maxQuietInputs)
		}
		return inputs.addWaiter(c, firstInputCost, state.count <= maxQuietInputs || time.Since(state.admittedAt) < newConnectionAge)
	})
	if hasWaited {
		state.lastAt = time.Now()
	}
}

// admitHandshake waits for the turn of a ClientHello, unless it has had one. After a refusal the connection is closed.
func (c *connection) admitHandshake(isLink bool) error {
	if c.input.admittedAt.IsZero() {
		own := &c.gate.handshakes[c.service]
		if isLink {
			own = &c.gate.linkHandshakes
		}
		if !c.gate.processors.waitForTurn(own, func() *waiter { return own.addHandshake(c) }) && !c.isClosed.Load() {
			c.gate.refusedConnections.Add(1)
			shedCount.Add(1)
			network.SendOverloadAlert(c)
			_ = c.Close() // The refusal is the error.
		}
		c.input.admittedAt = time.Now()
	}
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	return nil
}

// LimitHandshakes returns config with the processorQueue before the key exchange and the signature. Most
// handshakes have had their turn at their first read, where a refusal saves the parsing too.
func (g *Gate) LimitHandshakes(config *tls.Config) *tls.Config {
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if accepted := findConnection(hello.Conn); accepted != nil {
			if err := accepted.admitHandshake(slices.Contains(hello.SupportedProtos, peer.Protocol)); err != nil {
				return nil, err
			}
		}
		if handshakeCount.Add(1); config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}
