package federation

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// noticeFunc takes the notices of a Receiver.
type noticeFunc func(host string)

func (f noticeFunc) Call(_ context.Context, host string, _ peer.Kind, _ []byte) (peer.Response, error) {
	f(host)
	return peer.Response{Status: peer.StatusOK, Body: []byte(noticeAccepted)}, nil
}

func TestSendersAreAskedToPingAfterAStartAndUntilTheyKnowThatAllIsForwarded(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	synctest.Test(t, func(t *testing.T) {
		f := newNativeFixture(t, transport)
		_, err := f.sendBatch(buildSlices("text", alice))
		requireNoError(t, err)
		var hasForwardedAll atomic.Bool
		var noticeCount atomic.Int64
		restarted := f.buildReceiver()
		restarted.options.HasForwardedAll = func(context.Context) bool { return hasForwardedAll.Load() }
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			_ = restarted.RunNotices(ctx, noticeFunc(func(host string) {
				if host == "local.test" {
					noticeCount.Add(1)
				}
			}))
		})
		countNotices := func() int64 {
			time.Sleep(2*noticeInterval + time.Second)
			return noticeCount.Swap(0)
		}
		afterStart := countNotices()
		hasForwardedAll.Store(true)
		whileUninformed := countNotices()
		body, err := restarted.receiveBatch(ctx, "local.test", &streamBatch{streamHeader: streamHeader{domain: mailboxtest.Domain, isPing: true}})
		requireNoError(t, err)
		reply, err := decodeReply(body, 0)
		requireNoError(t, err)
		if actual := fmt.Sprint(afterStart, whileUninformed, reply.HasForwardedAll, countNotices()); actual != "1 2 true 0" {
			t.Errorf("the notices after the start and before the ping, its reply and the later notices are %s, expected 1 2 true 0", actual)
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
