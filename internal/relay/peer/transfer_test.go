package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/testnet"
)

// slowPath joins a Service at first to one at second, and to an HTTP server at foreign. It
// moves 1 Mbit/s in virtual time.
type slowPath struct {
	sender, receiver *Service
	// isCut makes the path discard everything.
	isCut atomic.Bool
}

type slowConnection struct {
	net.Conn
	path *slowPath
}

func (c slowConnection) Write(data []byte) (int, error) {
	if time.Sleep(time.Duration(len(data)) * 8 * time.Microsecond); c.path.isCut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// countBody answers with the length of the body that it has read.
func countBody(body io.Reader) []byte {
	count, err := io.Copy(io.Discard, body)
	return fmt.Append(nil, count, err)
}

func runSlowPath(t *testing.T, handler Handler, test func(*testing.T, *slowPath)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))) // Certificates start in 2020.
		authority, err := testnet.NewAuthority()
		require.NoError(t, err)
		file := network.File{CAFile: filepath.Join(t.TempDir(), "ca.pem"), Relays: []network.Node{
			{Domain: second, Host: second, HTTPSPort: 1}, {Domain: foreign, Host: foreign, HTTPSPort: 1},
		}}
		require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
		relays, err := network.FromFile(file)
		require.NoError(t, err)
		path, f := &slowPath{}, &fixture{t: t}
		var httpConfig *tls.Config
		var servers sync.WaitGroup
		t.Cleanup(servers.Wait)
		f.network = relays.WithDialer(func(_ context.Context, _, hostPort string) (net.Conn, error) {
			client, server := net.Pipe()
			servers.Go(func() {
				defer server.Close()
				if hostPort == foreign+":1" {
					serveOneRequest(tls.Server(slowConnection{server, path}, httpConfig))
				} else if stream := tls.Server(slowConnection{server, path}, path.receiver.BuildServerConfig()); stream.Handshake() == nil {
					path.receiver.ServeLink(stream)
				}
			})
			return slowConnection{client, path}, nil
		})
		path.sender, path.receiver = f.newService(authority, first, first), f.newService(authority, second, second)
		httpConfig = f.newService(authority, foreign, foreign).options.TLSConfig
		httpConfig.SessionTicketsDisabled = true
		path.receiver.Handle(KindLargeMessage, handler)
		test(t, path)
	})
}

func serveOneRequest(stream net.Conn) {
	if request, err := http.ReadRequest(bufio.NewReader(stream)); err == nil {
		_, _ = fmt.Fprintf(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n%s", countBody(request.Body))
	}
	stream.Close()
}

func buildPayload(length int) Payload {
	return Payload{Body: io.NewSectionReader(bytes.NewReader(make([]byte, length)), 0, int64(length))}
}

func TestLargeMessageCrossesASlowPath(t *testing.T) {
	const length = 50 << 20
	runSlowPath(t, func(_ context.Context, request Request) Response {
		defer time.Sleep(time.Minute) // A busy relay is not a silent one.
		return Response{Status: StatusOK, Body: countBody(request.Body)}
	}, func(t *testing.T, path *slowPath) {
		expected := fmt.Sprint(length, nil)
		if response, err := path.sender.Send(t.Context(), second, KindLargeMessage, buildPayload(length)); err != nil || string(response.Body) != expected {
			t.Errorf("Send returned %q and %v, expected %q", response.Body, err, expected)
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+foreign, bytes.NewReader(make([]byte, length)))
		require.NoError(t, err)
		response, err := path.sender.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); string(body) != expected {
			t.Errorf("RoundTrip returned %q, expected %q", body, expected)
		}
	})
}

func TestSilentLinkIsReplaced(t *testing.T) {
	runSlowPath(t, func(context.Context, Request) Response { return Response{Status: StatusOK} }, func(t *testing.T, path *slowPath) {
		_, err := path.sender.Call(t.Context(), second, KindLargeMessage, nil)
		require.NoError(t, err)
		path.isCut.Store(true)
		time.AfterFunc(time.Second, func() { path.isCut.Store(false) })
		ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout+2*heartbeatInterval)
		defer cancel()
		if response, err := path.sender.Call(ctx, second, KindLargeMessage, nil); err != nil || !response.IsRepeat {
			t.Errorf("Call returned %+v and %v, expected a repeat on a new link", response, err)
		}
	})
}

// The receiver sends heartbeats, and reads nothing.
func TestStalledReceiverLosesTheSendersReservation(t *testing.T) {
	runSlowPath(t, func(context.Context, Request) Response {
		time.Sleep(time.Minute)
		return Response{Status: StatusOK}
	}, func(t *testing.T, path *slowPath) {
		memory, payload := budget.New(8<<20), buildPayload(1<<20)
		var err error
		payload.Memory, err = memory.TryReserve(budget.IdentifyPeer(second), 2<<20)
		require.NoError(t, err)
		waiterErr := make(chan error)
		go func() {
			_, err := memory.Reserve(t.Context(), budget.IdentifyPeer(foreign), 2<<20)
			waiterErr <- err
		}()
		_, err = path.sender.Send(t.Context(), second, KindLargeMessage, payload)
		if payload.Memory.Release(); !errors.Is(err, budget.ErrStalled) || <-waiterErr != nil {
			t.Errorf("Send returned %v, expected ErrStalled before the other owner's wait ends", err)
		}
	})
}
