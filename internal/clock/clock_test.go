package clock

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// measureSleep returns the real time that Sleep takes. Inside a synctest
// bubble, that time is exact.
func measureSleep(t *testing.T, c *Clock, duration time.Duration) time.Duration {
	t.Helper()
	start := time.Now()
	if err := c.Sleep(t.Context(), duration); err != nil {
		t.Fatal(err)
	}
	return time.Since(start)
}

func TestScaleShortensSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if elapsed := measureSleep(t, New(Settings{Scale: 60}), 12*time.Minute); elapsed != 12*time.Second {
			t.Errorf("12 minutes at scale 60 took %v", elapsed)
		}
	})
}

func TestScheduledJumpEndsSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := Settings{Scale: 2, Origin: time.Now(), Jumps: []Jump{{At: time.Now().Add(time.Second), By: 48 * time.Hour}}}
		early := New(settings)
		if elapsed := measureSleep(t, early, 24*time.Hour); elapsed != time.Second {
			t.Errorf("sleep across the jump took %v", elapsed)
		}
		if late := New(settings); !late.Now().Equal(early.Now()) {
			t.Errorf("a clock created after the jump reads %v, expected %v", late.Now(), early.Now())
		}
	})
}

func TestWaitUntilWithoutDeadline(t *testing.T) {
	wake := make(chan struct{}, 1)
	wake <- struct{}{}
	if err := System().WaitUntil(t.Context(), time.Time{}, wake); err != nil {
		t.Errorf("wake returned %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	if err := System().WaitUntil(ctx, time.Time{}, wake); !errors.Is(err, context.Canceled) {
		t.Errorf("cancellation returned %v", err)
	}
}

func TestBackoffStaysWithinBounds(t *testing.T) {
	backoff := Backoff{Initial: time.Second, Max: time.Minute}
	for attempt, bound := range map[int]time.Duration{0: time.Second, 3: 8 * time.Second, 6: time.Minute, 1 << 30: time.Minute} {
		for range 100 {
			if delay := backoff.Delay(attempt); delay < bound/2 || delay > bound {
				t.Fatalf("Delay(%d) = %v, expected %v to %v", attempt, delay, bound/2, bound)
			}
		}
	}
}

func TestSleepEndsWhenTheClockIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := System()
		start := time.Now()
		time.AfterFunc(time.Second, func() { c.Jump(-365 * 24 * time.Hour) })
		if err := c.Sleep(t.Context(), time.Hour); err != nil || time.Since(start) != time.Second {
			t.Fatalf("Sleep returned after %v with error %v, expected 1s", time.Since(start), err)
		}
	})
}
