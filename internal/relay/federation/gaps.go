package federation

import (
	"context"
	"encoding/json"
	"fmt"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/uptime"
)

// maxGapsBytes bounds the response to peer.KindGaps.
const maxGapsBytes = 4 << 10

// computeIncarnation changes with the gaps of history, which may be nil, so that other
// relays read them again.
func computeIncarnation(initial uint64, history *uptime.History) uint64 {
	if history == nil {
		return initial
	}
	return initial + 2*history.GetRevision()
}

// NewGapsHandler returns the handler of peer.KindGaps.
func NewGapsHandler(history *uptime.History) peer.Handler {
	return func(context.Context, peer.Request) peer.Response {
		body, err := json.Marshal(history.ListGaps())
		if err != nil {
			return peer.Response{Status: peer.StatusUnavailable, Body: []byte(err.Error())}
		}
		return peer.Response{Status: peer.StatusOK, Body: body}
	}
}

func (t *Transport) fetchGaps(ctx context.Context, domain string) (gaps []api.Gap, _ error) {
	current, err := t.getRoute(ctx, domain)
	if err != nil {
		return nil, err
	}
	body, err := t.callPeer(ctx, current.host, peer.KindGaps, peer.Payload{})
	if err != nil {
		return nil, err
	}
	if len(body) > maxGapsBytes || json.Unmarshal(body, &gaps) != nil || len(gaps) > api.MaxGaps {
		return nil, fmt.Errorf("the response is not a list of at most %d gaps", api.MaxGaps)
	}
	return gaps, nil
}
