package federation

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/peer"
)

// countKeyPacketsOverMXDeliv sends an update for two recipients to a server that answers a GET
// with getStatus, and returns the number of key packets in each message.
func countKeyPacketsOverMXDeliv(t *testing.T, getStatus int) []int {
	transport := startTransport(t, newScriptedServer())
	transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
		return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
	})
	var keyPacketCounts []int
	transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.Method == http.MethodGet {
			return &http.Response{StatusCode: getStatus, Body: http.NoBody}, nil
		}
		body, _ := io.ReadAll(request.Body)
		keyPackets, _, _ := pgpmime.SplitPackets(body)
		keyPacketCounts = append(keyPacketCounts, len(keyPackets))
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	_, err := transport.Deliver(t.Context(), buildBatch(remoteDomain, buildSlices("text", "a@remote.test", "b@remote.test")))
	requireNoError(t, err)
	return keyPacketCounts
}

// A Vostok relay behind a proxy that passes only /mxdeliv answers a GET with 404.
func TestOnlyAStockRelayGetsJoinedSlicesOverMXDeliv(t *testing.T) {
	for getStatus, expectedCounts := range map[int][]int{http.StatusMethodNotAllowed: {2}, http.StatusNotFound: {1, 1}, http.StatusForbidden: {1, 1}} {
		if keyPacketCounts := countKeyPacketsOverMXDeliv(t, getStatus); !slices.Equal(keyPacketCounts, expectedCounts) {
			t.Errorf("after the status %d, the messages have %v key packets, expected %v", getStatus, keyPacketCounts, expectedCounts)
		}
	}
}

func TestKnownIssueProxyThatAnswers405GetsJoinedSlices(t *testing.T) {
	keyPacketCounts := countKeyPacketsOverMXDeliv(t, http.StatusMethodNotAllowed)
	knownissue.ExpectFailure(t, slices.Equal(keyPacketCounts, []int{1, 1}), "the messages have %v key packets, expected [1 1]", keyPacketCounts)
}
