package drain_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/relay/store"
)

func TestChatThatRowVersion3HasForwardedIsRepeatedOnceAfterALoss(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.deliverChat("fetched", "unfetched")
		d.Acknowledge(drainedAddress, "device", 1)
		row := store.NewEncoder(3).PutUint(0).PutTime(time.Now().Add(day)).PutBool(false).PutBool(false).
			PutUint(1).PutString(firstTarget.String()).PutUint(0).PutUint(0).
			PutTime(time.Now()).PutUint(1).PutTime(time.Time{}).PutUint(1).PutBool(false).PutUint(0).
			PutUint(1).PutBool(false).PutUint(0).PutInt(0).PutUint(0).PutBool(false).PutString("")
		d.Update(func(tx *store.Tx) error {
			tx.Set(store.NewKey(store.TableDrain).AppendString(drainedAddress.Local()), row.Bytes())
			return nil
		})
		for _, step := range []struct {
			lostSequence uint64
			expected     []string
		}{{0, nil}, {2, []string{"unfetched"}}, {2, nil}} {
			d.runLocked(func() { d.lostSequence = step.lostSequence })
			d.drains.NoteLoss()
			d.requireForwards(nil, step.expected...)
		}
	})
}
