package engine

import (
	"context"
	"testing"
	"time"
)

func TestTaskRunsAgainIfClockIsSetBackDuringStep(t *testing.T) {
	d := newOfflineDevice(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stepCount := 0
	repeated := d.NewTask("test", func(context.Context) (time.Time, error) {
		next := d.Clock.Now().Add(time.Second)
		if stepCount++; stepCount == 1 {
			d.Clock.Jump(-365 * 24 * time.Hour)
		} else {
			cancel()
		}
		return next, nil
	})
	repeated.Wake()
	if repeated.Run(ctx); stepCount != 2 {
		t.Errorf("the step ran %d times, expected 2", stepCount)
	}
}
