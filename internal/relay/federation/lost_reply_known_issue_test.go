package federation

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/peer"
)

// A stock relay stores each copy that it gets.
func TestKnownIssueLostReplyOfAStockRelayRepeatsAnUpdate(t *testing.T) {
	server := newScriptedServer()
	transport := startTransport(t, server)
	transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
		return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
	})
	storedCount := 0
	transport.options.HTTP = roundTripFunc(func(*http.Request) (*http.Response, error) {
		if storedCount++; storedCount == 1 {
			return nil, io.ErrUnexpectedEOF
		}
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	batch := buildBatch(remoteDomain, buildSlices("text", "a@remote.test"))
	if _, err := transport.Deliver(t.Context(), batch); err != nil {
		_, err = transport.Deliver(t.Context(), batch)
		require.NoError(t, err)
	}
	storedCount += len(server.getReceived())
	knownissue.ExpectFailure(t, storedCount == 1, "the relay has %d copies, expected 1", storedCount)
}
