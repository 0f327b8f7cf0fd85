package queue

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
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

func TestLaggingEntryKeepsOnlyThePendingThirdOfItsRecipients(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead = true })
		var recipients []address.Address
		for index := range 900 {
			recipients = append(recipients, address.Address(fmt.Sprintf("%060d@%s", index, []string{one, two, two}[index%3])))
		}
		countWindowBytes := func() int64 {
			f.queue.mutex.Lock()
			defer f.queue.mutex.Unlock()
			return f.queue.windows[StreamUpdate].byteCount
		}
		f.enqueueLeased("text", recipients...)
		wholeBytes := countWindowBytes()
		time.Sleep(lagAge + 2*checkpointDelay)
		require.Less(t, countWindowBytes(), wholeBytes/2)
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		f.requireCopies("text", 1, recipients...)
	})
}
