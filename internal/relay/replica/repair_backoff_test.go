package replica

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestNewDamageResetsTheBackoffOfTheRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damagedCount = 10
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		damageFound, startedAt := make(chan struct{}, damagedCount), time.Now()
		for range damagedCount {
			damageFound <- struct{}{}
		}
		var offsets []time.Duration
		retryRepairs(ctx, damageFound, time.Second, func() bool {
			offsets = append(offsets, time.Since(startedAt))
			return false
		})
		if retries, expected := offsets[damagedCount:], []time.Duration{time.Second, 3 * time.Second, 7 * time.Second}; !slices.Equal(retries, expected) {
			t.Errorf("the retries ran after %v, expected %v", retries, expected)
		}
	})
}
