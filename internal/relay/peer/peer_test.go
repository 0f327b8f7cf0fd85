package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
)

const (
	first, second, foreign = "first.test", "second.test", "foreign.test"
	// A request with this body is answered only after fixture.unblock.
	blockingBody = "block"
)

// fixture has two Services that answer each request with its sender and body, and
// a plain HTTPS server.
type fixture struct {
	t         testing.TB
	authority *testnet.Authority
	caFile    string
	network   *network.Network
	services  map[string]*Service

	connectionCount atomic.Int64
	foreignStatus   atomic.Int64
	blocked         chan struct{}
	unblock         context.CancelFunc
}

func newFixture(t testing.TB) *fixture {
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	f := &fixture{t: t, authority: authority, services: map[string]*Service{}, blocked: make(chan struct{}, 2*maxHandlers)}
	file := network.File{CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	sockets := map[string]net.Listener{}
	for _, domain := range []string{first, second, foreign} {
		sockets[domain], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		file.Relays = append(file.Relays, network.Node{Domain: domain, Host: "127.0.0.1", HTTPSPort: sockets[domain].Addr().(*net.TCPAddr).Port})
	}
	f.caFile = file.CAFile
	f.network, err = network.FromFile(file)
	require.NoError(t, err)
	blocking, unblock := context.WithCancel(t.Context())
	f.unblock = unblock
	for domain, socket := range sockets {
		service := f.newService(authority, domain, domain)
		echo := func(_ context.Context, request Request) Response {
			body, _ := request.ReadBody()
			if bytes.HasPrefix(body, []byte(blockingBody)) {
				f.blocked <- struct{}{}
				<-blocking.Done()
			}
			return Response{Status: StatusOK, Body: append([]byte(request.Sender+" "), body...)}
		}
		service.Handle(KindRecords, echo)
		service.Handle(KindLargeMessage, echo)
		service.Handle(KindStream, func(context.Context, Request) Response { return Response{Status: StatusTooLarge} })
		config := service.BuildServerConfig()
		if f.services[domain] = service; domain == foreign {
			config = service.options.TLSConfig
		}
		f.serve(tls.NewListener(socket, config), service)
	}
	return f
}

func (f *fixture) serve(socket net.Listener, service *Service) {
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(int(f.foreignStatus.Load())) }),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			Protocol: func(_ *http.Server, stream *tls.Conn, _ http.Handler) { service.ServeLink(stream) },
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				f.connectionCount.Add(1)
			}
		},
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	go func() { _ = server.Serve(socket) }()
	f.t.Cleanup(func() { _ = server.Close() })
}

func (f *fixture) newService(authority *testnet.Authority, certifiedDomain, claimedDomain string) *Service {
	certificatePEM, keyPEM, err := authority.Issue(certifiedDomain)
	require.NoError(f.t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(f.t, err)
	service := New(Options{
		Domain: claimedDomain, Network: f.network, TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}}, Logger: slog.New(slog.DiscardHandler),
	})
	f.t.Cleanup(service.Close)
	return service
}

// checkEcho may be called from any goroutine.
func (f *fixture) checkEcho(sender, receiver string, body []byte) {
	f.t.Helper()
	response, err := f.services[sender].Call(f.t.Context(), receiver, KindRecords, body)
	if err != nil || response.Status != StatusOK || string(response.Body) != sender+" "+string(body) {
		f.t.Errorf("request from %s returned status %#x, %.40q and %v, expected its sender and body", sender, response.Status, response.Body, err)
	}
}

func (f *fixture) requireConnectionCount(expected int64) {
	f.t.Helper()
	if count := f.connectionCount.Load(); count != expected {
		f.t.Fatalf("%d connections were opened, expected %d", count, expected)
	}
}

func (s *Service) getSharedLinkTo(host string) *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.accepted[host], s.opened[host])
}

func TestOneConnectionCarriesConcurrentRequestsInBothDirections(t *testing.T) {
	f := newFixture(t)
	var callers sync.WaitGroup
	for _, pairs := range [][][2]string{{{first, second}}, {{first, second}, {second, first}}} {
		for index := range 4 * maxHandlers {
			pair := pairs[index%len(pairs)]
			callers.Go(func() {
				f.checkEcho(pair[0], pair[1], bytes.Repeat([]byte{byte(index)}, index*MaxSmallBytes/(4*maxHandlers)))
			})
		}
		callers.Wait()
	}
	f.requireConnectionCount(1)
}

func TestKeyExchangeIsPostQuantumUnlessP256IsChosen(t *testing.T) {
	for usesP256, expected := range map[bool]tls.CurveID{false: tls.SecP256r1MLKEM768, true: tls.CurveP256} {
		f := newFixture(t)
		f.services[first].options.UsesP256 = usesP256
		f.checkEcho(first, second, nil)
		if actual := f.services[first].getSharedLinkTo(second).stream.ConnectionState().CurveID; actual != expected {
			t.Errorf("key exchange with UsesP256 = %t is %v, expected %v", usesP256, actual, expected)
		}
	}
}

func TestBlockedRequestsDelayNoOther(t *testing.T) {
	f := newFixture(t)
	var callers sync.WaitGroup
	for _, paddingBytes := range []int{0, 1 << 20} {
		callers.Go(func() { f.checkEcho(first, second, append([]byte(blockingBody), make([]byte, paddingBytes)...)) })
		<-f.blocked
	}
	f.checkEcho(first, second, nil)
	f.checkEcho(second, first, nil)
	f.unblock()
	callers.Wait()
	f.checkEcho(first, second, make([]byte, 1<<20))
	f.requireConnectionCount(2)
}

func TestRefusalsLeaveTheConnectionUsable(t *testing.T) {
	f := newFixture(t)
	// The first body is not read, and the echo of the second is too large.
	for _, kind := range []Kind{KindStream, KindRecords} {
		if response, err := f.services[first].Call(t.Context(), second, kind, make([]byte, MaxResponseBytes)); err != nil || response.Status != StatusTooLarge {
			t.Errorf("kind %d returned status %#x and %v, expected StatusTooLarge", kind, response.Status, err)
		}
	}
	f.checkEcho(first, second, make([]byte, 1<<20))
	f.requireConnectionCount(1)
}

func TestOnlyTheHolderOfATrustedCertificateIsAuthenticated(t *testing.T) {
	f := newFixture(t)
	untrusted, err := testnet.NewAuthority()
	require.NoError(t, err)
	for name, impostor := range map[string]*Service{
		"another relay's certificate": f.newService(f.authority, foreign, first),
		"an untrusted certificate":    f.newService(untrusted, first, first),
	} {
		impostor.Handle(KindRecords, func(context.Context, Request) Response { return Response{Status: StatusMalformed} })
		opened, err := impostor.openLink(t.Context(), second, true)
		require.NoError(t, err)
		if response, err := opened.call(t.Context(), KindRecords, Payload{}); err != nil || response.Status != StatusUnsupported {
			t.Errorf("a client with %s got status %#x and %v, expected StatusUnsupported", name, response.Status, err)
		}
		f.checkEcho(second, first, nil) // The impostor's link is still open.
	}
}

func TestRelaysThatConnectFromOtherAddressesKeepOneLinkEach(t *testing.T) {
	f := newFixture(t)
	// The Services still connect through f.network, but no address belongs to a domain.
	empty, err := network.FromFile(network.File{CAFile: f.caFile})
	require.NoError(t, err)
	f.services[first].options.Network, f.services[second].options.Network = empty, empty
	for range 3 {
		f.checkEcho(first, second, nil)
		f.checkEcho(second, first, nil)
	}
	f.requireConnectionCount(2)
}

func TestRequestIsRepeatedWhenAnOpenLinkBreaks(t *testing.T) {
	f := newFixture(t)
	f.checkEcho(first, second, nil)
	var caller sync.WaitGroup
	caller.Go(func() {
		if response, err := f.services[first].Call(t.Context(), second, KindRecords, []byte(blockingBody)); err != nil || !response.IsRepeat || string(response.Body) != first+" "+blockingBody {
			t.Errorf("the response is %+v with error %v, expected the echo of a repeat", response, err)
		}
	})
	<-f.blocked
	f.services[second].getSharedLinkTo(first).close(errClosed)
	<-f.blocked
	f.unblock()
	caller.Wait()
	f.requireConnectionCount(2)
}

// The link is blocked in the middle of a frame when its caller gives up.
func TestCancellationLeavesASharedLinkOpen(t *testing.T) {
	f := newFixture(t)
	var callers sync.WaitGroup
	for range maxHandlers { // Only mail can take all handlers.
		callers.Go(func() {
			if _, err := f.services[first].Call(t.Context(), second, KindLargeMessage, []byte(blockingBody)); err != nil {
				t.Errorf("the blocked request returned %v", err)
			}
		})
		<-f.blocked
	}
	shared := f.services[first].getSharedLinkTo(second)
	for isWriteBlocked := false; !isWriteBlocked; isWriteBlocked = len(shared.writeLock) > 0 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		if _, err := f.services[first].Call(ctx, second, KindLargeMessage, make([]byte, MaxSmallBytes)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("request returned %v, expected a timeout", err)
		}
		cancel()
	}
	f.unblock()
	callers.Wait()
	f.checkEcho(first, second, nil)
	f.requireConnectionCount(1)
}

func TestIdleAndExpiredLinksAreClosed(t *testing.T) {
	f := newFixture(t)
	for index, edit := range []func(*link){
		func(open *link) { open.usedAt = time.Now().Add(-IdleTimeout) },
		func(open *link) { open.expiresAt = time.Now().Add(-time.Second) },
	} {
		f.checkEcho(first, second, nil)
		open := f.services[first].getSharedLinkTo(second)
		if open.closeIfExpired(); open.ctx.Err() != nil {
			t.Fatal("a link in use was closed")
		}
		edit(open)
		if open.closeIfExpired(); open.ctx.Err() == nil {
			t.Errorf("link %d is still open", index)
		}
	}
}

func TestServerWithoutTheProtocolIsProbedOnAConnectionThatHTTPReuses(t *testing.T) {
	f := newFixture(t)
	f.foreignStatus.Store(http.StatusNotFound)
	_, err := f.services[first].Call(t.Context(), foreign, KindRecords, nil)
	if noLink, _ := errors.AsType[*NoLinkError](err); noLink == nil || noLink.ProbeStatus != http.StatusNotFound {
		t.Errorf("request returned %v, expected a NoLinkError with status 404", err)
	}
	response, err := (&http.Client{Transport: f.services[first]}).Get("https://" + foreign)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	f.requireConnectionCount(1)
	f.foreignStatus.Store(http.StatusTooManyRequests)
	if _, err := f.services[first].Call(t.Context(), foreign, KindRecords, nil); !errors.Is(err, network.ErrOverloaded) {
		t.Errorf("request returned %v, expected ErrOverloaded", err)
	}
}

func TestFrameFormatIsStable(t *testing.T) {
	encoded := header{byte(StatusOK), 0x01020304, 0x0506}.appendTo(encodeGreeting("a.b", true))
	if expected := "\x00\x00\x00\x00\x01\x00\x00\x00\x03a.b" + "\x80\x01\x02\x03\x04\x00\x00\x05\x06"; string(encoded) != expected {
		t.Errorf("frames are %q, expected %q", encoded, expected)
	}
}

// Whatever a link is sent, it ends with its input and the Service keeps serving.
func FuzzLink(f *testing.F) {
	greeting := encodeGreeting(foreign, true)
	for _, frame := range []header{{byte(KindRecords), 1, 2}, {byte(StatusOK), 1, 2}, {byte(KindStream), 1, MaxSmallBytes + 1}, {typeGreeting, 0, 2}} {
		f.Add(append(frame.appendTo(bytes.Clone(greeting)), "ab"...))
	}
	fixture := newFixture(f)
	fixture.unblock()
	fixture.services[second].Handle(KindRecords, func(_ context.Context, request Request) Response {
		if request.Length <= 1<<20 {
			_, _ = request.ReadBody()
		}
		return Response{Status: StatusOK}
	})
	dialer := fixture.network.WithTLSOptions(fixture.services[foreign].configureClient)
	f.Fuzz(func(t *testing.T, input []byte) {
		connection, err := dialer.DialTLS(t.Context(), second, network.HTTPS)
		require.NoError(t, err)
		defer connection.Close()
		// The server may close first.
		_, _ = connection.Write(input)
		_ = connection.(*tls.Conn).CloseWrite()
		_, _ = io.Copy(io.Discard, connection)
		if response, err := fixture.services[first].Call(t.Context(), second, KindRecords, nil); err != nil || response.Status != StatusOK {
			t.Fatalf("the next request returned status %#x and %v", response.Status, err)
		}
	})
}

// BenchmarkRequest measures both ends of an empty request; run it with -cpu 1.
func TestRequestsAroundRecordBoundariesArriveWhole(t *testing.T) {
	f := newFixture(t)
	for recordCount := 1; recordCount <= 10; recordCount++ {
		for _, offset := range []int{-1, 0, 1, 40, 100} {
			f.checkEcho(first, second, bytes.Repeat([]byte("1234567"), 2*recordBytes)[:recordCount*recordBytes-headerBytes+offset])
		}
	}
}

func BenchmarkRequest(b *testing.B) {
	f := newFixture(b)
	b.Run("open link", func(b *testing.B) {
		for b.Loop() {
			f.checkEcho(first, second, nil)
		}
	})
	b.Run("256 KiB", func(b *testing.B) {
		body := make([]byte, 256<<10)
		for b.Loop() {
			_, err := f.services[first].Call(b.Context(), second, KindStream, body)
			require.NoError(b, err)
		}
	})
	for _, isPostQuantum := range []bool{false, true} {
		b.Run(fmt.Sprintf("new link, post-quantum %t", isPostQuantum), func(b *testing.B) {
			f.services[first].options.UsesP256 = !isPostQuantum
			for b.Loop() {
				f.checkEcho(first, second, nil)
				f.services[first].getSharedLinkTo(second).close(errClosed)
			}
		})
	}
}
