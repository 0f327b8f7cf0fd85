package queue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/envelope"
)

const forwardCount = 3 * initialForwardBytes / SmallBytes

// fillWithForwards queues forwards for two domains, of which that of outageRecipient is dead and has no room for most.
func (f *fixture) fillWithForwards() {
	f.useRemote(one, func(r *remote) { r.isDead = true })
	for index := range forwardCount {
		text := fmt.Sprint(index)
		// Every second one has a body.
		_, err := f.tryAppend(buildMessage(envelope.Update, text, SmallBytes+index%2, outageRecipient, "user@"+two), Terms{Owner: sender, Origin: Origin{KindDrain, []byte(text)}})
		require.NoError(f.t, err)
	}
	require.Greater(f.t, f.countRows(tableRetry), forwardCount/2)
	require.True(f.t, f.queue.GetDestination(one).HasBacklog)
}

func TestWaitingForwardsArriveOnceAfterAPowerLoss(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.fillWithForwards()
		time.Sleep(time.Minute)
		f.restartOnDisk(f.copyDisk())
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		for index := range forwardCount {
			f.requireCopies(fmt.Sprint(index), 1, outageRecipient, "user@"+two)
			require.Contains(t, f.formatOutcomes(fmt.Sprint(index), outageRecipient), "delivered")
		}
		require.False(t, f.queue.GetDestination(one).HasBacklog)
	})
}

func TestPurgeRefusesWaitingForwards(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.fillWithForwards()
		deliveryCount, err := f.queue.Purge(t.Context(), one)
		require.NoError(t, err)
		require.Equal(t, forwardCount, deliveryCount)
		f.requireEmpty()
		require.False(t, f.queue.GetDestination(one).HasBacklog)
	})
}
