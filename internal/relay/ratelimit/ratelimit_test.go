package ratelimit

import (
	"testing"
	"time"

	"example.org/vostok/internal/clock"
)

func TestBucketsAreIndependentAndRefill(t *testing.T) {
	timeSource := clock.System()
	limiter := New[string](timeSource, 10, 1000*time.Hour)
	if limiter.GetDelay("a", 1) != 0 || !limiter.Allow("a", 10) || limiter.Allow("a", 1) || limiter.GetDelay("a", 1).Round(time.Hour) != 100*time.Hour || !limiter.Allow("b", 10) {
		t.Fatal("expected exactly 10 tokens for each key")
	}
	timeSource.Jump(500 * time.Hour)
	if limiter.Allow("a", 6) || !limiter.Allow("a", 5) {
		t.Fatal("expected 5 tokens after half of the period")
	}
}

func TestMemoryIsBoundedAndActiveKeyKeepsItsBucket(t *testing.T) {
	limiter := New[int](clock.System(), 1, 1000*time.Hour)
	limiter.Allow(-1, 1)
	for key := range 3 * generationSize {
		if limiter.Allow(key, 1); key%1000 == 0 && limiter.Allow(-1, 1) {
			t.Fatalf("the exhausted key got a new bucket after %d others", key)
		}
	}
	if bucketCount := len(limiter.current) + len(limiter.previous); bucketCount > 2*generationSize {
		t.Fatalf("limiter has %d buckets, the bound is %d", bucketCount, 2*generationSize)
	}
}
