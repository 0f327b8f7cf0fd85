package records

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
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

// fixedTransport answers every request with the same response.
type fixedTransport peer.Response

func (f fixedTransport) Call(context.Context, string, peer.Kind, []byte) (peer.Response, error) {
	return peer.Response(f), nil
}

func TestRepeatedWriteReportsOnlyACertainConflict(t *testing.T) {
	const writtenSequence = 5
	for _, test := range []struct {
		isRepeat       bool
		storedSequence uint64
		expected       api.ErrorCode
	}{
		{false, writtenSequence + 1, api.CodeConflict},
		{true, writtenSequence + 1, api.CodeUnavailable},
		{true, writtenSequence, api.CodeConflict},
		{true, writtenSequence - 1, api.CodeConflict},
	} {
		conflict := api.RecordResult{Record: &record.Record{Sequence: test.storedSequence, Signature: make([]byte, 64)}, Error: api.Errorf(api.CodeConflict, "conflict")}
		body, err := json.Marshal(api.RecordResults{Results: []api.RecordResult{conflict}})
		if err != nil {
			t.Fatal(err)
		}
		service := &Service{options: Options{Peers: fixedTransport{Status: peer.StatusOK, Body: body, IsRepeat: test.isRepeat}}}
		results, err := service.sendExchange(t.Context(), "other.test", api.RecordExchange{Operations: []api.RecordOperation{{Write: &record.Record{Sequence: writtenSequence}}}})
		if err != nil || results[0].Error.Code != test.expected {
			t.Errorf("%+v: the results are %+v with error %v", test, results, err)
		}
	}
}
