package drain_test

import (
	"errors"
	"testing"

	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/store"
)

func TestEndedDrainRepeatsOnlyRefusedAndPendingMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.overrideTargets(firstTarget)
		d.deliverChat("first", "refused", "last")
		d.requireForwards(map[string]int{"refused": 552}, "first", "refused", "last")
		d.deliverChat("pending")
		d.runLocked(func() { d.forwards = nil }) // A minimal relay has no queue.
		d.Update(func(tx *store.Tx) error {
			holder, _, accountErr := d.Accounts.Get(tx, drainedAddress)
			move, err := drain.LoadMove(tx, holder)
			return errors.Join(accountErr, err, move.SaveEnded(tx, d.Clock.Now()))
		})
		d.overrideTargets(firstTarget) // It runs the backlog, as the timers of a minimal relay do.
		d.requireForwards(nil, "refused", "pending")
	})
}
