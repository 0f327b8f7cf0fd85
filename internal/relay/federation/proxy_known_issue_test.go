package federation

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
)

func TestKnownIssueProxyForOnlyMXDelivShowsTheRecipientCount(t *testing.T) {
	server := newScriptedServer()
	server.greetingSuffix = intake.GreetingMarker
	transport := startTransport(t, server)
	transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
		return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
	})
	var hasJoinedPackets atomic.Bool
	transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(request.Body)
		if keyPackets, _, _ := pgpmime.SplitPackets(body); len(keyPackets) > 1 {
			hasJoinedPackets.Store(true)
		}
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	_, err := transport.Deliver(t.Context(), buildBatch(remoteDomain, buildSlices("text", "a@remote.test", "b@remote.test")))
	requireNoError(t, err)
	knownissue.ExpectFailure(t, !hasJoinedPackets.Load(), "a message to a Vostok relay has several key packets")
}
