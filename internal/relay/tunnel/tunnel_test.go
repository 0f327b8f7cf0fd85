package tunnel

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"
)

func connectTCP(t testing.TB, socket net.Listener) (dialed, accepted net.Conn) {
	dialed, err := net.Dial("tcp", socket.Addr().String())
	if err == nil {
		accepted, err = socket.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return dialed, accepted
}

func listen(t testing.TB) net.Listener {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// startTunnel returns the forwarding end.
func startTunnel(t testing.TB, near, far net.Conn, accept func([]byte, net.Conn)) *Tunnel {
	follower, leader := New(near), New(far)
	var runs sync.WaitGroup
	runs.Go(func() { _ = follower.Run(nil) })
	runs.Go(func() { _ = leader.Run(accept) })
	t.Cleanup(func() { follower.Close(); runs.Wait() })
	return follower
}

func serveEcho(header []byte, connection net.Conn) {
	defer connection.Close()
	_, _ = io.CopyBuffer(connection, io.MultiReader(bytes.NewReader(header), connection), make([]byte, 4096)) // The user notices a failure.
}

func TestStreamIsANetConn(t *testing.T) {
	t.Parallel()
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far := connectTCP(t, listen(t))
		accepted := make(chan net.Conn, 1)
		follower := startTunnel(t, near, far, func(_ []byte, connection net.Conn) { accepted <- &serialConn{Conn: connection} })
		user, forwarded := connectTCP(t, listen(t))
		go follower.Forward(nil, forwarded)
		served := <-accepted
		return served, user, func() { served.Close(); user.Close() }, nil
	})
}

// serialConn allows one Read and one Write at a time, as TLS does.
type serialConn struct {
	net.Conn
	readMutex, writeMutex sync.Mutex
}

func (c *serialConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	return c.Conn.Read(buffer)
}

func (c *serialConn) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.Conn.Write(buffer)
}

func TestStreamsKeepTheirBytesAndRepliesFollowAHalfClose(t *testing.T) {
	t.Parallel()
	socket := listen(t)
	near, far := connectTCP(t, socket)
	follower := startTunnel(t, near, far, serveEcho)
	var users sync.WaitGroup
	for index := range 60 {
		user, forwarded := connectTCP(t, socket)
		expected := make([]byte, 1+index*index*index*10)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(expected)
		go follower.Forward(expected[:1], forwarded)
		go func() { _, _ = user.Write(expected[1:]); _ = user.(*net.TCPConn).CloseWrite() }()
		users.Go(func() {
			if actual, err := io.ReadAll(user); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("stream %d returned %d bytes and %v, expected its %d bytes", index, len(actual), err, len(expected))
			}
		})
	}
	users.Wait()
}

func TestStalledUsersDelayNobodyAndHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		follower := startTunnel(t, near, far, func(_ []byte, connection net.Conn) {
			defer connection.Close()
			_, _ = connection.Write(make([]byte, 4*maxWindowBytes)) // The user notices a failure.
		})
		download := func(byteCount int64) net.Conn {
			user, forwarded := net.Pipe()
			t.Cleanup(func() { user.Close() })
			go follower.Forward(nil, forwarded)
			if _, err := io.CopyN(io.Discard, user, byteCount); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
			return user
		}
		first := download(2 * maxWindowBytes)
		for range 3 * maxBufferedBytes / maxWindowBytes {
			download(2 * maxWindowBytes)
		}
		download(4 * maxWindowBytes)
		follower.mutex.Lock()
		excessBytes := follower.excessBytes
		follower.mutex.Unlock()
		if excessBytes > maxBufferedBytes {
			t.Errorf("buffers hold %d bytes, expected at most %d", excessBytes, maxBufferedBytes)
		}
		if count, _ := io.Copy(io.Discard, first); count >= 2*maxWindowBytes {
			t.Error("the user who stalled first was not disconnected")
		}
	})
}

func TestIdleTunnelStaysOpenAndSilentOneEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		idle := startTunnel(t, near, far, serveEcho)
		near, _ = net.Pipe()
		silent := New(near)
		go func() { _ = silent.Run(nil) }()
		user, forwarded := net.Pipe()
		go silent.Forward(nil, forwarded)
		time.Sleep(10 * silenceTimeout)
		if _, err := user.Read(make([]byte, 1)); idle.IsClosed() || !errors.Is(err, io.EOF) || silent.Forward(nil, forwarded) {
			t.Errorf("the idle tunnel is closed: %v; the silent one's user got %v", idle.IsClosed(), err)
		}
	})
}

func FuzzRun(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x01\x00\x00\x00\x01h\x01\x00\x00\x00\x01\x00\x00\x00\x02ab\x02\x00\x00\x00\x01\xff\xff\xff\xff\x04\x00\x00\x00\x01\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, near) }()
			go func() { _, _ = near.Write(input); near.Close() }()
			leader := New(far)
			_ = leader.Run(serveEcho)
			if synctest.Wait(); len(leader.streams) > 0 || leader.excessBytes != 0 {
				t.Errorf("%d streams and %d bytes remain", len(leader.streams), leader.excessBytes)
			}
		})
	})
}
