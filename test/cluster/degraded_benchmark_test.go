package cluster

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	packetBytes = 8 << 10
	// Chat counts as normal while a message is confirmed within normalLatency.
	chatInterval, normalLatency, chatSenderCount = 200 * time.Millisecond, time.Second, 12
)

// degradedCluster runs three nodes in this process, with links and disks that can be
// limited, and with users who chat on a fixed schedule.
type degradedCluster struct {
	*testNetwork
	load *workload
	// links[from][to] limits the bytes from one machine to another.
	links [relay.NodeCount][relay.NodeCount]*rate.Limiter
	disks [relay.NodeCount]fillableFS

	mutex sync.Mutex
	chats []chatTiming
}

type chatTiming struct{ scheduledAt, confirmedAt time.Time }

type fillableFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.isFull.Load() {
		usage.AvailBytes = 200 << 20
	}
	return usage, err
}

type limitedConn struct {
	net.Conn
	outbound, inbound *rate.Limiter
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	time.Sleep(c.inbound.ReserveN(time.Now(), count).Delay())
	return count, err
}

func (c limitedConn) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, packetBytes) {
		time.Sleep(c.outbound.ReserveN(time.Now(), len(packet)).Delay())
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func startDegradedCluster(b *testing.B, bytesPerSecond rate.Limit) *degradedCluster {
	c := &degradedCluster{testNetwork: newLocalNetwork(b)}
	addresses := c.listClusterAddresses()
	files, err := relay.Grow(b.Context(), c.machines[0].directory, addresses)
	require.NoError(b, err)
	for from := range c.links {
		for to := range c.links {
			c.links[from][to] = rate.NewLimiter(bytesPerSecond, 4*packetBytes)
		}
	}
	for index, member := range c.machines[:relay.NodeCount] {
		if index > 0 {
			_, err = relay.Join(member.directory, files[index-1], member.configure)
			require.NoError(b, err)
		}
		config, err := relay.LoadConfig(member.directory)
		require.NoError(b, err)
		local, err := network.Load(c.networkFile)
		require.NoError(b, err)
		c.disks[index].FS = vfs.Default
		node, err := relay.Start(b.Context(), config, relay.Options{
			Network: local, FS: &c.disks[index],
			DialNode: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, protocol, address)
				to := slices.Index(addresses[:], address)
				return limitedConn{connection, c.links[index][to], c.links[to][index]}, err
			},
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, node.Close()) })
	}
	c.waitUntilRedundant()
	c.load = newWorkload(b, c.networkFile)
	for range chatSenderCount {
		box := &testMailbox{Login: c.load.createAccount(replicatedDomain)}
		c.load.clients.Go(func() { c.runChat(box) })
	}
	return c
}

// runChat measures each message from its scheduled time, so that a delay counts for
// the following ones too.
func (c *degradedCluster) runChat(box *testMailbox) {
	for scheduledAt := time.Now(); ; scheduledAt = scheduledAt.Add(chatInterval) {
		select {
		case <-c.load.stopped:
			c.load.waitUntilComplete(box)
			return
		case <-time.After(time.Until(scheduledAt)):
		}
		c.load.fillMailbox(box, 1, 1000)
		c.mutex.Lock()
		c.chats = append(c.chats, chatTiming{scheduledAt, time.Now()})
		c.mutex.Unlock()
	}
}

// stopChat checks that all confirmed chat has arrived, and returns its timings.
func (c *degradedCluster) stopChat() []chatTiming {
	close(c.load.stopped)
	c.load.clients.Wait()
	return c.chats
}

func (c *degradedCluster) getTerm() uint64 {
	status, err := relay.GetStatus(c.t.Context(), c.machines[c.waitUntilRedundant()].directory)
	require.NoError(c.t, err)
	return status.Cluster.Nodes[0].Term
}

// BenchmarkLargeMessage stores a message of the largest size on nodes that are linked
// at 100 Mbit/s. Run it with -benchtime 1x.
func BenchmarkLargeMessage(b *testing.B) {
	c := startDegradedCluster(b, 100e6/8)
	box := &testMailbox{Login: c.load.createAccount(replicatedDomain)}
	box.Messages = append(box.Messages, buildMail(box.Login.Address, 50<<20-4<<10))
	term, start := c.getTerm(), time.Now()
	require.NoError(b, relaytest.SubmitMail(b.Context(), c.load.network, box.Login, box.Messages[0], box.Login.Address))
	b.ReportMetric(time.Since(start).Seconds(), "store-s")
	var latencies []time.Duration
	for _, chat := range c.stopChat() {
		if chat.scheduledAt.After(start) {
			latencies = append(latencies, chat.confirmedAt.Sub(chat.scheduledAt))
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "chat-p99-s")
	b.ReportMetric(float64(c.getTerm()-term), "elections")
	c.load.waitUntilComplete(box)
}

// BenchmarkDegradedLeader reports the time from a fault of the leader to the last
// late chat message. Run it with -benchtime 1x.
func BenchmarkDegradedLeader(b *testing.B) {
	for name, injectFault := range map[string]func(c *degradedCluster, index int){
		"full": func(c *degradedCluster, index int) { c.disks[index].isFull.Store(true) },
		"slow": func(c *degradedCluster, index int) {
			for _, link := range c.links[index] {
				link.SetLimit(40e3)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			c := startDegradedCluster(b, rate.Inf)
			injectFault(c, c.waitUntilRedundant())
			start, recovery := time.Now(), time.Duration(0)
			time.Sleep(25 * time.Second)
			for _, chat := range c.stopChat() {
				if chat.confirmedAt.Sub(chat.scheduledAt) > normalLatency {
					recovery = max(recovery, chat.confirmedAt.Sub(start))
				}
			}
			b.ReportMetric(recovery.Seconds(), "recovery-s")
		})
	}
}
