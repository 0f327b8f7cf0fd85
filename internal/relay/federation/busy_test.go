package federation

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// unavailableSender answers each request with peer.StatusUnavailable and its text.
type unavailableSender string

func (s unavailableSender) Send(context.Context, string, peer.Kind, peer.Payload) (peer.Response, error) {
	return peer.Response{Status: peer.StatusUnavailable, Body: []byte(s)}, nil
}

func TestRefusalOnALinkIsBusyUnlessTheRelayHasALocalError(t *testing.T) {
	for text, isBusy := range map[string]bool{budget.ErrBusy.Error(): true, "local error, try again later": false} {
		transport := &Transport{options: Options{Peers: unavailableSender(text)}}
		_, err := transport.callPeer(t.Context(), "relay.test", peer.KindStream, peer.Payload{})
		require.Equal(t, isBusy, errors.Is(err, queue.ErrDestinationBusy), "the error is %v", err)
	}
}
