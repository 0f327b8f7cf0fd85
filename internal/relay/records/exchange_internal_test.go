package records

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/peer"
)

// blockedTransport holds a request until release is closed, and then reports
// the error of the request's context.
type blockedTransport struct {
	release       chan struct{}
	contextErrors chan error
}

func (b blockedTransport) Call(ctx context.Context, _ string, _ peer.Kind, _ []byte) (peer.Response, error) {
	<-b.release
	b.contextErrors <- ctx.Err()
	return peer.Response{}, errors.New("connection reset")
}

func TestRelayMarkedSilentStillReceivesOperations(t *testing.T) {
	peers := blockedTransport{release: make(chan struct{}), contextErrors: make(chan error, 1)}
	service := &Service{options: Options{Domain: "own.test", Clock: clock.System(), Peers: peers}, silentUntil: map[string]time.Time{}}
	service.setSilent("other.test", true)

	ctx, cancel := context.WithCancel(t.Context())
	_, err := service.applyOnRelay(ctx, "other.test", make([]api.RecordOperation, 1))
	cancel()
	close(peers.release)
	if err == nil {
		t.Error("applyOnRelay succeeded before the relay answered")
	}
	select {
	case err := <-peers.contextErrors:
		if errors.Is(err, context.Canceled) {
			t.Error("the end of the exchange cancelled the request")
		}
	case <-time.After(time.Minute):
		t.Fatal("the relay received no request")
	}
}
