package drain

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowCountOutlivesItsCallersAndDelaysNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache countCache
		var runCount uint64
		take := func(ctx context.Context) (AccountCounts, error) {
			runCount++
			time.Sleep(time.Minute)
			return AccountCounts{ActiveAccounts: runCount}, ctx.Err()
		}
		requireResult := func(maxDuration, expectedDelay time.Duration, expectedRun uint64, expectsOutdated bool) {
			t.Helper()
			start := time.Now()
			counts, isOutdated, err := cache.get(t.Context(), maxDuration, take)
			require.NoError(t, err)
			require.Equal(t, []any{expectedDelay, expectedRun, expectsOutdated}, []any{time.Since(start), counts.ActiveAccounts, isOutdated})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := cache.get(ctx, math.MaxInt64, take)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireResult(5*time.Second, 4*time.Second, 0, true)
		requireResult(5*time.Second, 0, 0, true)
		requireResult(math.MaxInt64, 55*time.Second, 1, false)
		requireResult(5*time.Second, 0, 1, false)
		time.Sleep(countReuseFactor * time.Minute)
		requireResult(5*time.Second, 5*time.Second, 1, true)
		requireResult(math.MaxInt64, 55*time.Second, 2, false)
	})
}

func TestCheapOrFailedCountIsNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache countCache
		var runCount uint64
		errFirstRun := errors.New("the first run fails")
		take := func(context.Context) (AccountCounts, error) {
			if runCount++; runCount == 1 {
				time.Sleep(time.Minute)
				return AccountCounts{}, errFirstRun
			}
			time.Sleep(cheapCountDuration)
			return AccountCounts{ActiveAccounts: runCount}, nil
		}
		_, _, err := cache.get(t.Context(), time.Hour, take)
		require.ErrorIs(t, err, errFirstRun)
		_, isOutdated, _ := cache.get(t.Context(), time.Millisecond, take)
		require.True(t, isOutdated)
		counts, _, err := cache.get(t.Context(), time.Hour, take)
		require.NoError(t, err)
		require.Equal(t, uint64(3), counts.ActiveAccounts, "run 2 began before the call")
	})
}
