package drain_test

import (
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

func TestForwardThatTheQueueHasAbandonedIsSentAgain(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.deliverChat("abandoned")
		synctest.Wait()
		forward := d.forwards[0]
		forward.isSettled = true
		d.Update(func(tx *store.Tx) error {
			return d.handlers[queue.KindDrain](tx, forward.origin.Reference, []queue.Outcome{{Result: envelope.NewResult(554, "damaged")}})
		})
		d.requestDrain(firstTarget)
		d.requireForwards(nil, "abandoned")
	})
}
