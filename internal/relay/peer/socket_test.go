package peer

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/budget"
)

type countingSocket struct {
	net.Conn
	writeCount *atomic.Int64
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

// acceptedSocket joins records as the connections of package admission do.
type acceptedSocket struct {
	net.Conn
	RecordJoiner
}

func (s *acceptedSocket) Write(record []byte) (int, error) { return s.WriteRecord(s.Conn, record) }

// newCountedLink returns two Services with an open link, and the count of the writes of each.
func newCountedLink(t testing.TB) (services map[string]*Service, writeCounts map[string]*atomic.Int64) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	writeCounts = map[string]*atomic.Int64{first: {}, second: {}}
	f.network = f.network.WithDialer(func(context.Context, string, string) (net.Conn, error) {
		socket, err := net.Dial("tcp", listener.Addr().String())
		return countingSocket{socket, writeCounts[first]}, err
	})
	services = map[string]*Service{}
	for domain := range writeCounts {
		services[domain] = f.newService(f.authority, domain, domain)
		services[domain].Handle(KindStream, func(_ context.Context, request Request) Response {
			body, _ := request.ReadBody() // The caller would get no response.
			ReleaseBuffer(body)
			return Response{Status: StatusOK}
		})
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go services[second].ServeLink(tls.Server(&acceptedSocket{Conn: countingSocket{socket, writeCounts[second]}}, services[second].BuildServerConfig()))
		}
	}()
	_, err = services[first].Call(t.Context(), second, KindStream, nil)
	require.NoError(t, err)
	return services, writeCounts
}

// batchCases are batches as the queue sends them: a large one has a reservation, and a link of its own.
var batchCases = []struct {
	name, sender, receiver string
	byteCount, writeCount  int
}{
	{"40 KiB on an opened link", first, second, 40 << 10, 1},
	{"40 KiB on an accepted link", second, first, 40 << 10, 1},
	{"60 KiB on an accepted link", second, first, 60 << 10, 1},
	{"300 KiB", first, second, 300 << 10, 4},
}

func sendBatch(t testing.TB, sender *Service, receiver string, body []byte) {
	memory, err := budget.New(1<<30).Reserve(t.Context(), budget.IdentifyPeer(receiver), 2*int64(len(body)))
	require.NoError(t, err)
	response, err := sender.Send(t.Context(), receiver, KindStream, Payload{Head: body, Memory: memory})
	require.NoError(t, err)
	require.Equal(t, StatusOK, response.Status)
}

func TestRecordsOfABatchShareSystemCalls(t *testing.T) {
	services, writeCounts := newCountedLink(t)
	for _, batch := range batchCases {
		sendBatch(t, services[batch.sender], batch.receiver, make([]byte, batch.byteCount)) // It may open a link.
		writeCounts[batch.sender].Store(0)
		sendBatch(t, services[batch.sender], batch.receiver, make([]byte, batch.byteCount))
		require.EqualValues(t, batch.writeCount, writeCounts[batch.sender].Load(), batch.name)
	}
}

func BenchmarkBatch(b *testing.B) {
	services, _ := newCountedLink(b)
	for _, batch := range batchCases {
		b.Run(batch.name, func(b *testing.B) {
			body := make([]byte, batch.byteCount)
			for b.Loop() {
				sendBatch(b, services[batch.sender], batch.receiver, body)
			}
		})
	}
}
