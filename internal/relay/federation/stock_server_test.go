package federation

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// stockServer answers /mxdeliv as filtermail 0.8.2 does.
type stockServer struct {
	// failureStatus, unless 0, is the answer of its proxy to every request.
	failureStatus   int
	keyPacketCounts []int
}

func (s *stockServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	switch {
	case s.failureStatus != 0:
		writer.WriteHeader(s.failureStatus)
	case request.Method != http.MethodPost:
		http.NotFound(writer, request)
	case len(body) == 0:
		http.Error(writer, "554 the message has no From field", http.StatusBadRequest)
	default:
		keyPackets, _, _ := pgpmime.SplitPackets(body)
		s.keyPacketCounts = append(s.keyPacketCounts, len(keyPackets))
	}
}

// serveWithoutLinks makes handler the HTTPS server of every host that transport connects to.
func serveWithoutLinks(transport *Transport, handler http.Handler) {
	transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
		return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
	})
	transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.Body == nil {
			request.Body = http.NoBody
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		return recorder.Result(), nil
	})
}

// startTransportWithoutSMTP returns a transport whose SMTP connections fail, as with port 25 blocked.
func startTransportWithoutSMTP(t *testing.T, handler http.Handler) *Transport {
	server := newScriptedServer()
	server.extensions = nil
	transport := startTransport(t, server)
	serveWithoutLinks(transport, handler)
	return transport
}

func buildUpdateBatch() queue.Batch {
	return buildBatch(remoteDomain, buildSlices("text", "a@remote.test", "b@remote.test"))
}

func TestStockRelayGetsOneMessagePerUpdate(t *testing.T) {
	stock := &stockServer{}
	results, err := deliverAll(t.Context(), startTransportWithoutSMTP(t, stock), buildUpdateBatch())
	if codes := formatCodes(results); err != nil || codes != "[[250 250]]" || !slices.Equal(stock.keyPacketCounts, []int{2}) {
		t.Errorf("Deliver returned %s, %v, and the messages have %v key packets, expected one with 2", codes, err, stock.keyPacketCounts)
	}
}

func TestVostokRelayBehindAnyProxyGetsOneKeyPacketPerMessage(t *testing.T) {
	for _, getStatus := range []int{http.StatusMethodNotAllowed, http.StatusNotFound, http.StatusForbidden} {
		accepted := &stockServer{}
		transport := startTransportWithoutSMTP(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method != http.MethodPost || request.URL.Path != PathMXDeliv:
				writer.WriteHeader(getStatus)
			case request.Header.Get(fieldJoined) != "":
				new(Receiver).ServeMXDeliv(writer, request)
			default:
				accepted.ServeHTTP(writer, request)
			}
		}))
		batch := buildUpdateBatch()
		reply, err := transport.Deliver(t.Context(), batch)
		if codes := formatCodes(listResults(batch, reply)); err != nil || codes != "[[250 250]]" || !slices.Equal(accepted.keyPacketCounts, []int{1, 1}) {
			t.Errorf("GET status %d: Deliver returned %s, %v, and the messages have %v key packets, expected [1 1]", getStatus, codes, err, accepted.keyPacketCounts)
		}
	}
}

func TestMailResumesWithoutPort25AfterAFailureOfAStockRelay(t *testing.T) {
	for _, failureStatus := range []int{http.StatusBadGateway, http.StatusNotFound, http.StatusTooManyRequests} {
		stock := &stockServer{failureStatus: failureStatus}
		transport := startTransportWithoutSMTP(t, stock)
		_, deliveryErr := deliverAll(t.Context(), transport, buildUpdateBatch())
		_, probeErr := transport.Deliver(t.Context(), queue.Batch{Domain: remoteDomain})
		if deliveryErr == nil || probeErr == nil {
			t.Errorf("status %d: the delivery returned %v and the probe %v, expected two errors", failureStatus, deliveryErr, probeErr)
		}
		stock.failureStatus = 0
		for range 2 {
			_, probeErr = transport.Deliver(t.Context(), queue.Batch{Domain: remoteDomain})
			_, deliveryErr = deliverAll(t.Context(), transport, buildUpdateBatch())
			require.NoError(t, errors.Join(probeErr, deliveryErr))
		}
		if !slices.Equal(stock.keyPacketCounts, []int{2, 2}) {
			t.Errorf("status %d: the messages have %v key packets, expected [2 2]", failureStatus, stock.keyPacketCounts)
		}
	}
}

func TestProbeSucceedsAtAServerThatRefusesItWithoutAnSMTPReply(t *testing.T) {
	stock := &stockServer{failureStatus: http.StatusNotFound}
	transport := startTransportWithoutSMTP(t, stock)
	if _, err := deliverAll(t.Context(), transport, buildUpdateBatch()); err == nil {
		t.Fatal("a delivery has succeeded with status 404")
	}
	stock.failureStatus = http.StatusBadRequest
	_, err := transport.Deliver(t.Context(), queue.Batch{Domain: remoteDomain})
	require.NoError(t, err)
}

func TestProbeOfAWebSiteThatTookNoMailSucceedsOnlyOverSMTP(t *testing.T) {
	for name, test := range map[string]struct {
		hasSMTP                        bool
		greetingSuffix                 string
		expectsSuccess, expectsForeign bool
	}{
		"web site":                {},
		"web site and SMTP":       {hasSMTP: true, expectsSuccess: true, expectsForeign: true},
		"web site before a relay": {hasSMTP: true, greetingSuffix: " " + intake.GreetingMarker, expectsSuccess: true},
	} {
		server := newScriptedServer()
		if server.greetingSuffix = test.greetingSuffix; !test.hasSMTP {
			server.extensions = nil // Without STARTTLS, the connection fails.
		}
		transport := startTransport(t, server)
		serveWithoutLinks(transport, http.NotFoundHandler())
		_, _ = deliverAll(t.Context(), transport, buildBatch(remoteDomain, buildMessage("a")))
		for range 3 {
			reply, err := transport.Deliver(t.Context(), queue.Batch{Domain: remoteDomain})
			if (err == nil) != test.expectsSuccess || err == nil && reply.IsForeign != test.expectsForeign {
				t.Errorf("%s: the probe returned IsForeign %t and the error %v, expected IsForeign %t and success %t", name, reply.IsForeign, err, test.expectsForeign, test.expectsSuccess)
			}
		}
	}
}
