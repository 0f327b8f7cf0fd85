package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredRequestsAreNotSentAndDelayNoMail(t *testing.T) {
	for kind, expectedCount := range map[Kind]int64{KindRecords: maxRecordCalls, KindQuery: maxOtherCalls} {
		runSlowPath(t, func(context.Context, Request) Response { return Response{Status: StatusOK} }, func(t *testing.T, path *slowPath) {
			var servedCount atomic.Int64
			unblocked := make(chan struct{})
			path.receiver.Handle(kind, func(context.Context, Request) Response {
				servedCount.Add(1)
				<-unblocked
				return Response{Status: StatusOK}
			})
			call := func(kind Kind) error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := path.sender.Call(ctx, second, kind, nil)
				return err
			}
			require.NoError(t, call(KindLargeMessage))
			for range 2 { // The second wave finds the slots held by calls that have expired.
				var callers sync.WaitGroup
				for range 2 * maxHandlers {
					callers.Go(func() { _ = call(kind) })
				}
				callers.Wait()
			}
			mailErr := call(KindLargeMessage)
			close(unblocked)
			time.Sleep(time.Second)
			require.NoError(t, mailErr)
			require.Equal(t, expectedCount, servedCount.Load())
			require.NoError(t, call(kind))
		})
	}
}
