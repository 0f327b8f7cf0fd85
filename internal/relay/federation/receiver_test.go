package federation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/timing"
)

// noticeFunc takes the notices of a Receiver.
type noticeFunc func(host string)

func (f noticeFunc) Call(_ context.Context, host string, _ peer.Kind, _ []byte) (peer.Response, error) {
	f(host)
	return peer.Response{Status: peer.StatusOK}, nil
}

func TestEachRecentSenderIsAskedToPingOnceAfterAStart(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	synctest.Test(t, func(t *testing.T) {
		f := newNativeFixture(t, transport)
		for _, message := range []envelope.Envelope{buildSlices("text", alice), buildChat("carol@local.test", "text", alice)} {
			_, err := f.sendBatch(message)
			require.NoError(t, err)
		}
		listNotified := func() (hosts []string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			require.NoError(t, f.buildReceiver().RunNotices(ctx, noticeFunc(func(host string) { hosts = append(hosts, host) })))
			return hosts
		}
		recent := listNotified()
		time.Sleep(timing.QueueLifetime)
		if later := listNotified(); !slices.Equal(recent, []string{"local.test"}) || len(later) > 0 {
			t.Errorf("the notices went to %q, and after 30 days to %q; expected one and none", recent, later)
		}
	})
}

func TestPeerThatAnnouncesBatchesAndSendsNothingDelaysNoOther(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	synctest.Test(t, func(t *testing.T) {
		receiver := newNativeFixture(t, transport).buildReceiver()
		receiver.options.Memory = budget.New(256 << 20)
		handlers := map[peer.Kind]peer.Handler{}
		receiver.Register(func(kind peer.Kind, handler peer.Handler) { handlers[kind] = handler })
		var stalled sync.WaitGroup
		for index := range 16 {
			body, writer := io.Pipe()
			stalled.Go(func() {
				request := peer.Request{Sender: fmt.Sprintf("host%d.stalled.test", index), Length: maxBatchBytes, Body: body, Interrupt: func() { _ = writer.Close() }}
				if response := handlers[peer.KindStream](t.Context(), request); response.Status != peer.StatusUnavailable {
					t.Errorf("a stalled request got status %#x, expected StatusUnavailable", response.Status)
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		reservation, err := receiver.options.Memory.Reserve(t.Context(), budget.IdentifyPeer("honest.test"), 2*queue.MaxBatchBytes)
		if reservation.Release(); err != nil || time.Since(start) > 0 {
			t.Errorf("another peer waited %s for memory, with the error %v", time.Since(start), err)
		}
		if stalled.Wait(); receiver.options.Memory.GetStats().Held != 0 {
			t.Errorf("the stalled requests have left %+v", receiver.options.Memory.GetStats())
		}
	})
}
