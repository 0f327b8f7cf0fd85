package federation

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

func TestBatchThatAProbeHasOvertakenIsRefused(t *testing.T) {
	f := newNativeFixture(t, startTransport(t, newScriptedServer()))
	handlers := map[peer.Kind]peer.Handler{}
	f.buildReceiver().Register(func(kind peer.Kind, handler peer.Handler) { handlers[kind] = handler })
	f.transport.options.Peers = callFunc(func(ctx context.Context, kind peer.Kind, body []byte) (peer.Response, error) {
		return handlers[kind](ctx, peer.Request{Sender: "local.test", Length: len(body), Body: bytes.NewReader(body)}), nil
	})
	sendRequest := func(epoch api.Epoch, settleVersion uint64, messages ...envelope.Envelope) error {
		request := buildBatch(mailboxtest.Domain, messages...)
		request.Stream, request.SenderEpoch, request.SettleVersion = queue.StreamUpdate, epoch, settleVersion
		_, err := f.transport.Deliver(t.Context(), request)
		return err
	}
	require.NoError(t, sendRequest(1, 8))
	require.NoError(t, sendRequest(1, 7), "an earlier probe that arrives late")
	require.ErrorContains(t, sendRequest(1, 7, buildSlices("overtaken", alice)), errFenced.text)
	require.NoError(t, sendRequest(2, 3), "the probe of a restored sender")
	require.NoError(t, sendRequest(2, 3, buildSlices("current", alice)))
	require.Equal(t, []string{"current"}, f.readPayloads(t, alice))
}

func TestProbeWaitsForTheCommitOfItsSendersBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all fences
		committed, served := make(chan struct{}), make(chan string, 3)
		startRequest := func(name, sender string, received *streamBatch) {
			go all.runInOrder(t.Context(), sender, received, func() error { //nolint:errcheck // served shows the outcome.
				if len(received.messages) > 0 {
					<-committed
				}
				served <- name
				return nil
			})
			synctest.Wait()
		}
		startRequest("batch", "one.test", &streamBatch{messages: make([]envelope.Envelope, 1)})
		startRequest("probe", "one.test", &streamBatch{})
		startRequest("probe of another sender", "two.test", &streamBatch{})
		close(committed)
		require.Equal(t, []string{"probe of another sender", "batch", "probe"}, []string{<-served, <-served, <-served})
	})
}
