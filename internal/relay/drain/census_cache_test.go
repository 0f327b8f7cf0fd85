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

func TestSlowCensusOutlivesItsCallersAndDelaysNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache censusCache
		var runCount uint64
		take := func(ctx context.Context) (Census, error) {
			runCount++
			time.Sleep(time.Minute)
			return Census{ActiveAccounts: runCount}, ctx.Err()
		}
		requireResult := func(maxDuration, expectedDelay time.Duration, expectedRun uint64, expectsOutdated bool) {
			t.Helper()
			start := time.Now()
			census, isOutdated, err := cache.get(t.Context(), maxDuration, take)
			require.NoError(t, err)
			require.Equal(t, []any{expectedDelay, expectedRun, expectsOutdated}, []any{time.Since(start), census.ActiveAccounts, isOutdated})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := cache.get(ctx, math.MaxInt64, take)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireResult(5*time.Second, 4*time.Second, 0, true)
		requireResult(5*time.Second, 0, 0, true)
		requireResult(math.MaxInt64, 55*time.Second, 1, false)
		requireResult(5*time.Second, 0, 1, false)
		time.Sleep(censusReuseFactor * time.Minute)
		requireResult(5*time.Second, 5*time.Second, 1, true)
		requireResult(math.MaxInt64, 55*time.Second, 2, false)
	})
}

func TestCheapOrFailedCensusIsNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache censusCache
		var runCount uint64
		errFirstRun := errors.New("the first run fails")
		take := func(context.Context) (Census, error) {
			if runCount++; runCount == 1 {
				time.Sleep(time.Minute)
				return Census{}, errFirstRun
			}
			time.Sleep(cheapCensusDuration)
			return Census{ActiveAccounts: runCount}, nil
		}
		_, _, err := cache.get(t.Context(), time.Hour, take)
		require.ErrorIs(t, err, errFirstRun)
		_, isOutdated, _ := cache.get(t.Context(), time.Millisecond, take)
		require.True(t, isOutdated)
		census, _, err := cache.get(t.Context(), time.Hour, take)
		require.NoError(t, err)
		require.Equal(t, uint64(3), census.ActiveAccounts, "run 2 began before the call")
	})
}
