package account_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestStepsOfManyMoversShareCommits(t *testing.T) {
	const stepCount = 400
	for _, test := range []struct {
		clientCount    int
		gap, maxWait   time.Duration
		maxCommitCount uint64
	}{
		{clientCount: 1, gap: 50 * time.Millisecond, maxCommitCount: stepCount},
		{clientCount: 100, gap: 2 * time.Second, maxCommitCount: stepCount},
		{clientCount: 100, gap: 50 * time.Millisecond, maxWait: 800 * time.Millisecond, maxCommitCount: stepCount / 3},
		{clientCount: 100, gap: time.Millisecond, maxWait: 800 * time.Millisecond, maxCommitCount: stepCount / 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
			if err != nil {
				t.Fatal(err)
			}
			defer func() {
				if err := database.Close(); err != nil {
					t.Error(err)
				}
			}()
			accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: mailboxtest.Domain})
			commitCount := counter.GetAll()["commits"]
			var steps sync.WaitGroup
			for index := range stepCount {
				time.Sleep(test.gap)
				steps.Go(func() {
					start, ctx := time.Now(), account.WithRemoteAddress(t.Context(), fmt.Sprintf("192.0.2.%d:%d", index%test.clientCount, 1024+index))
					err := accounts.UpdateForMove(ctx, func(tx *store.Tx) error {
						tx.SetUint(store.NewKey(store.TableRecord), uint64(index))
						return nil
					})
					if elapsed := time.Since(start); err != nil || elapsed > test.maxWait {
						t.Errorf("%+v: step %d has returned %v after %v", test, index, err, elapsed)
					}
				})
			}
			steps.Wait()
			if count := counter.GetAll()["commits"] - commitCount; count > test.maxCommitCount {
				t.Errorf("%+v: the steps have taken %d commits", test, count)
			}
		})
	}
}
