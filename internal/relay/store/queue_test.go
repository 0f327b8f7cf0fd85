package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// measureShares runs 100 owners with transactions of 5 ms beside one who chats with a pause.
// It returns the parts of the time that the chat and the others have had.
func measureShares(t *testing.T, pause time.Duration) (chatShare, bulkShare float64) {
	const duration, bulkTime, chatTime = 5 * time.Second, 5 * time.Millisecond, 200 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var writers sync.WaitGroup
		var bulkCount atomic.Int64
		for index := range 100 {
			writers.Go(func() {
				for s.Update(WithOwner(ctx, Owner(fmt.Sprint("task:", index))), func(tx *Tx) error {
					time.Sleep(bulkTime)
					return incrementRow(tx, 1)
				}) == nil {
					bulkCount.Add(1)
				}
			})
		}
		for s.UpdateUrgently(WithOwner(ctx, "chat"), func(tx *Tx) error {
			time.Sleep(chatTime)
			return incrementRow(tx, 2)
		}) == nil {
			chatShare += float64(chatTime+pause) / float64(duration)
			time.Sleep(pause)
		}
		writers.Wait()
		bulkShare = float64(bulkCount.Load()) * float64(bulkTime) / float64(duration)
	})
	return chatShare, bulkShare
}

func TestChatKeepsHalfOfItsRateBesideManyOwners(t *testing.T) {
	for _, test := range []struct {
		pause        time.Duration
		minBulkShare float64
	}{{100 * time.Microsecond, 0.2}, {2 * time.Millisecond, 0.2}, {10 * time.Millisecond, 0.95}} {
		if chatShare, bulkShare := measureShares(t, test.pause); chatShare < 0.5 || bulkShare < test.minBulkShare {
			t.Errorf("with a pause of %v chat has %.2f of its rate and other work %.2f of the time, expected at least 0.5 and %v",
				test.pause, chatShare, bulkShare, test.minBulkShare)
		}
	}
}
