package queue

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/timing"
)

func TestBusyReplyIsNoOutageAndDefersNoRecipient(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.batchErr = fmt.Errorf("declined: %w", ErrDestinationBusy) })
		ticket := f.enqueueLeased("update", outageRecipient)
		for range 1000 {
			time.Sleep(100 * time.Millisecond)
			f.requireProgress(ticket, "pending["+one+"]")
		}
		f.useRemote(one, func(r *remote) { r.batchErr = nil })
		time.Sleep(minBackoffLimit + 2*time.Second)
		f.requireCopies("update", 1, outageRecipient)
	})
}

func TestOverloadAlertsAreAnOutageOnlyAfterTheThreshold(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.dialErr = network.ErrOverloaded })
		f.enqueue(envelope.Chat, "text", outageRecipient)
		time.Sleep(timing.OutageThreshold / 2)
		require.True(t, f.queue.GetDestination(one).MayBeBusy)
		time.Sleep(timing.OutageThreshold)
		require.False(t, f.queue.GetDestination(one).MayBeBusy)
	})
}

func TestSlowReplyMayBeBusyUntilTheAttemptFails(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isSilent = true })
		f.enqueue(envelope.Chat, "text", outageRecipient)
		time.Sleep(2 * stallTimeout)
		require.True(t, f.queue.GetDestination(one).MayBeBusy)
		time.Sleep(time.Minute)
		require.False(t, f.queue.GetDestination(one).MayBeBusy)
	})
}

func TestBatchUsesTheMemoryThatIsFree(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const messageCount = 40
		for index := 0; ; index++ { // This leaves half of what a full batch requires.
			if _, err := f.memory.TryReserve(budget.IdentifyPeer(strconv.Itoa(index)), 2*MaxBatchBytes); err != nil {
				break
			}
		}
		f.useRemote(one, func(r *remote) { r.isDead = true })
		for range messageCount {
			_, err := f.tryAppend(buildMessage(envelope.Update, "update", SmallBytes, outageRecipient), Terms{})
			require.NoError(t, err)
		}
		f.useRemote(one, func(r *remote) { r.isDead, r.batchCount = false, 0 })
		time.Sleep(time.Minute)
		f.requireCopies("update", messageCount, outageRecipient)
		f.useRemote(one, func(r *remote) { require.Less(t, r.batchCount, messageCount/4) })
	})
}
