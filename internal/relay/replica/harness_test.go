package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/store"
)

const (
	testTickInterval = 10 * time.Millisecond
	waitTimeout      = time.Minute
	testSegmentBytes = 64 << 10
)

// cluster runs three nodes in this process, on file systems in memory that
// forget unsynced writes when asked.
type cluster struct {
	t           *testing.T
	maxLogBytes int64
	// maxAbsence is by default so short that a stopped node needs a snapshot after maxLogBytes.
	maxAbsence   time.Duration
	tickInterval time.Duration
	serve        func(node uint64, service network.Service, connection net.Conn)

	clock *clock.Clock
	// founderImage is the disk of node 1 at the start of the growth.
	founderImage *vfs.MemFS

	mutex    sync.Mutex
	machines map[uint64]*machine
	// blocked holds the pairs of nodes between which nothing passes.
	blocked map[[2]uint64]bool
	// lostAnswerCount is how many further calls to retired nodes get no answer.
	lostAnswerCount atomic.Int32
	// limiters bound the bytes that each node writes to the connections that it opens.
	limiters [NodeCount + 1]atomic.Pointer[rate.Limiter]
	meters   [NodeCount + 1]fakeMeter
}

type machine struct {
	files          *vfs.MemFS
	wrapFiles      func(vfs.FS) vfs.FS
	socket         *listener.Switch
	membershipPath string
	node           *Node        // nil while stopped
	leaderStore    *store.Store // the argument of the last call of Lead
	isPoweredOff   bool
}

func bindSocket(t *testing.T) *listener.Switch {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := listener.NewSwitch(socket, network.SMTP)
	t.Cleanup(func() { require.NoError(t, result.Close()) })
	return result
}

// startCluster returns a cluster in which every node has a vote.
func startCluster(t *testing.T, configure func(*cluster)) *cluster {
	t.Parallel()
	return newCluster(t, configure)
}

func newCluster(t *testing.T, configure func(*cluster)) *cluster {
	c := &cluster{t: t, clock: clock.System(), machines: map[uint64]*machine{}, blocked: map[[2]uint64]bool{}}
	if configure != nil {
		configure(c)
	}
	var addresses [NodeCount]string
	for index := range addresses {
		added := &machine{files: vfs.NewCrashableMem(), socket: bindSocket(t), membershipPath: filepath.Join(t.TempDir(), "cluster.json")}
		c.machines[uint64(index+1)], addresses[index] = added, added.socket.Addr().String()
	}
	membership, err := NewMembership(addresses)
	require.NoError(t, err)
	database, err := store.Open("/store", store.Options{FS: c.machines[1].files})
	require.NoError(t, err)
	require.NoError(t, errors.Join(Found(database), database.Close()))
	c.founderImage = c.copyDisk(1)
	t.Cleanup(func() {
		for id := range c.machines {
			c.cutPower(id)
		}
	})
	for id, member := range c.machines {
		membership.Node = id
		require.NoError(t, membership.Write(member.membershipPath))
		c.start(id)
	}
	c.waitUntilRedundant()
	return c
}

func (c *cluster) start(id uint64) {
	member := c.machines[id]
	membership, err := ReadMembership(member.membershipPath)
	require.NoError(c.t, err)
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("machine", id)
	files := vfs.FS(member.files)
	if member.wrapFiles != nil {
		files = member.wrapFiles(files)
	}
	node, err := Start(Options{
		Membership: membership, MembershipPath: member.membershipPath, StoreDirectory: "/store", Directory: "/raft",
		Store:    store.Options{FS: files, Logger: logger, Clock: c.clock, SegmentBytes: testSegmentBytes, MemTableBytes: 1 << 20, CacheBytes: 1 << 20},
		Listener: member.socket.Attach(), MaxLogBytes: c.maxLogBytes, MaxAbsence: cmp.Or(c.maxAbsence, time.Nanosecond),
		TickInterval: cmp.Or(c.tickInterval, testTickInterval),
		CPUMeter:     &c.meters[id],
		Dial:         func(ctx context.Context, _, address string) (net.Conn, error) { return c.dial(ctx, id, address) },
		Lead: func(ctx context.Context, database *store.Store) error {
			c.mutex.Lock()
			member.leaderStore = database
			c.mutex.Unlock()
			<-ctx.Done()
			return nil
		},
		Serve: func(service network.Service, connection net.Conn) { c.serve(id, service, connection) },
	})
	require.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member.node, member.isPoweredOff = node, false
}

// cutPower stops a node without a word to its peers, and drops its unsynced writes.
func (c *cluster) cutPower(id uint64) {
	member := c.machines[id]
	c.mutex.Lock()
	node := member.node
	member.node = nil
	c.mutex.Unlock()
	if node == nil {
		return
	}
	// The disk is copied after the node's last message, and before closing the
	// store syncs it.
	c.mutex.Lock()
	member.isPoweredOff = true
	c.mutex.Unlock()
	survivingFiles := c.copyDisk(id)
	node.cancel(net.ErrClosed)
	node.goroutines.Wait()
	member.files = survivingFiles
}

// copyDisk returns what the node's disk would hold after a power loss now.
func (c *cluster) copyDisk(id uint64) *vfs.MemFS {
	return c.machines[id].files.CrashClone(vfs.CrashCloneCfg{})
}

// link is a connection whose writes fail while its nodes are partitioned.
type link struct {
	net.Conn
	cluster *cluster
	nodes   [2]uint64
	isCall  atomic.Bool
}

func (l *link) Read(buffer []byte) (int, error) {
	count, err := l.Conn.Read(buffer)
	if c := l.cluster; l.isCall.Load() && c.lostAnswerCount.Load() > 0 && c.getNode(l.nodes[1]).GetMembership().Retirement != "" {
		c.lostAnswerCount.Add(-1)
		return 0, errors.New("the answer is lost")
	}
	return count, err
}

func (l *link) isBlocked() bool {
	l.cluster.mutex.Lock()
	defer l.cluster.mutex.Unlock()
	return l.cluster.blocked[l.nodes] || l.cluster.machines[l.nodes[0]].isPoweredOff
}

func (l *link) Write(data []byte) (int, error) {
	if l.isBlocked() {
		return 0, errors.New("partitioned")
	}
	if slices.Equal(data, []byte{protocolVersion, byte(kindCall)}) {
		l.isCall.Store(true)
	}
	if limiter := l.cluster.limiters[l.nodes[0]].Load(); limiter != nil {
		// Like TCP, connections share the link packet by packet.
		writtenCount := 0
		for packet := range slices.Chunk(data, limiter.Burst()) {
			if err := limiter.WaitN(context.Background(), len(packet)); err != nil {
				return writtenCount, err
			}
			count, err := l.Conn.Write(packet)
			if writtenCount += count; err != nil {
				return writtenCount, err
			}
		}
		return writtenCount, nil
	}
	return l.Conn.Write(data)
}

func (c *cluster) dial(ctx context.Context, from uint64, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := &link{Conn: connection, cluster: c, nodes: [2]uint64{from}}
	for to, member := range c.machines {
		if member.socket.Addr().String() == address {
			result.nodes[1] = to
		}
	}
	return result, nil
}

// block drops what node from sends to node to.
func (c *cluster) block(from, to uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocked[[2]uint64{from, to}] = true
}

func (c *cluster) isolate(id uint64) {
	for other := range c.machines {
		c.block(id, other)
		c.block(other, id)
	}
}

func (c *cluster) heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.blocked)
}

func (c *cluster) getNode(id uint64) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[id].node
}

func (c *cluster) getReport(id uint64) Report { return c.getNode(id).state.Load().Report }

// getLeaderStore returns the store that node id led with last, which may be stale.
func (c *cluster) getLeaderStore(id uint64) *store.Store {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[id].leaderStore
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(testTickInterval) {
		if time.Now().After(deadline) {
			for id := range c.machines {
				if node := c.getNode(id); node != nil {
					c.t.Logf("%+v", node.GetStatus())
				}
			}
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// waitUntilRedundant returns the leader and the followers, once every node has
// applied the same entries or more.
func (c *cluster) waitUntilRedundant() (leader, first, second uint64) {
	c.t.Helper()
	var appliedIndex uint64
	for id := range c.machines {
		appliedIndex = max(appliedIndex, c.getReport(id).AppliedIndex)
	}
	c.waitUntil("one node leads and two follow", func() bool {
		var status Status
		for id := range c.machines {
			report := c.getReport(id)
			if report.Role == RoleLeader {
				leader = id
			}
			// The commands go by the reports of the peers, which arrive later.
			if report.AppliedIndex >= appliedIndex && c.getNode(id).GetStatus().areAllCurrent() {
				status.Nodes = append(status.Nodes, NodeStatus{Report: report})
			}
		}
		return status.areAllCurrent()
	})
	return leader, leader%NodeCount + 1, (leader+1)%NodeCount + 1
}

func buildKey(name string) []byte { return append(store.NewKey(store.TableRelay), name...) }

// tryLeaders calls use with each node's leader store until one call succeeds.
func (c *cluster) tryLeaders(use func(*store.Store) error) error {
	err := ErrNotLeader
	for id := range c.machines {
		if database := c.getLeaderStore(id); database != nil && err != nil {
			err = use(database)
		}
	}
	return err
}

func (c *cluster) put(name, value string) {
	c.t.Helper()
	c.waitUntil("a leader writes "+name, func() bool {
		return c.tryLeaders(func(database *store.Store) error {
			return database.Update(c.t.Context(), func(tx *store.Tx) error {
				tx.Set(buildKey(name), []byte(value))
				return nil
			})
		}) == nil
	})
}

func getValue(ctx context.Context, database *store.Store, name string) (result string, err error) {
	err = database.View(ctx, func(reader store.Reader) error {
		value, _, err := reader.Get(buildKey(name))
		result = string(value)
		return err
	})
	return result, err
}

func (c *cluster) tryGet(name string) (value string, err error) {
	err = c.tryLeaders(func(database *store.Store) (err error) {
		value, err = getValue(c.t.Context(), database, name)
		return err
	})
	return value, err
}

func (c *cluster) requireValue(name, expected string) {
	c.t.Helper()
	var actual string
	c.waitUntil("a leader reads "+name, func() bool {
		var err error
		actual, err = c.tryGet(name)
		return err == nil
	})
	if actual != expected {
		c.t.Fatalf("%s is %.40q, expected %.40q", name, actual, expected)
	}
}
