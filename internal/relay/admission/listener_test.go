package admission

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
)

// blockingConn is a connection whose writes and Close wait for released, like those of a busy tunnel.
type blockingConn struct {
	net.Conn
	client     netip.Addr
	released   <-chan struct{}
	closeCount *atomic.Int32
}

func (c blockingConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.client, 1))
}

func (c blockingConn) Write(data []byte) (int, error) {
	<-c.released
	return len(data), nil
}

func (c blockingConn) Close() error {
	<-c.released
	c.closeCount.Add(1)
	return nil
}

func TestRefusalsAndEvictionsDelayNoNewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, refusedCount = 10, 2 * refusalBurst
		gate, queue := New(nil, clock.System(), nil, Limits{Connections: limit, ConnectionsPerClient: 1}), listener.NewQueue(nil)
		socket := gate.LimitListener(queue.Attach(), network.Submission, func(net.Conn, string) {})
		defer socket.Close()
		var acceptedCount, closeCount atomic.Int32
		go func() {
			for _, err := socket.Accept(); err == nil; _, err = socket.Accept() {
				acceptedCount.Add(1)
			}
		}()
		released := make(chan struct{})
		connect := func(client int) {
			pipe, _ := net.Pipe()
			go queue.Offer(blockingConn{pipe, netip.MustParseAddr(fmt.Sprint("192.0.2.", client)), released, &closeCount})
			synctest.Wait()
		}
		for range 1 + refusedCount {
			connect(0)
		}
		for client := 1; client <= limit; client++ {
			connect(client)
		}
		acceptedWhileBlocked := acceptedCount.Load()
		close(released)
		synctest.Wait()
		require.EqualValues(t, limit+1, acceptedWhileBlocked)
		require.EqualValues(t, refusedCount+1, closeCount.Load())
	})
}
