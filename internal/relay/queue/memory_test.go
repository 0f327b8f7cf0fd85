package queue

import (
	"errors"
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func TestOneCommitCannotOverfillTheLogOfASmallRelay(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const budgetBytes = 64 << 20
		f.stop()
		f.memory = budget.New(budgetBytes)
		f.startQueue()
		synctest.Wait()
		for range 2 { // The rollback frees the room.
			byteCount := 0
			err := f.store.Update(t.Context(), func(tx *store.Tx) (err error) {
				for ; err == nil && byteCount < budgetBytes/3; byteCount += SmallBytes {
					_, err = f.queue.Append(tx, buildMessage(envelope.Update, "text", SmallBytes, alice), Terms{})
				}
				return err
			})
			if !errors.Is(err, ErrLimited) || byteCount < budgetBytes/8 {
				t.Fatalf("Append returned %v after %d bytes, expected ErrLimited near a quarter of the budget", err, byteCount)
			}
		}
	})
}
