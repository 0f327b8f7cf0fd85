package drains

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
)

// ReconcileDrains sends the drain requests that are due, and returns when the
// next is due, or zero.
func (c *Service) ReconcileDrains(ctx context.Context, force bool) (next time.Time, err error) {
	unlock, err := c.Store.Lock(ctx, move.DrainLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	a, err := c.Records.ReadAccount()
	if err != nil {
		return time.Time{}, err
	}
	steps, next := announce.PlanDrains(a, c.GetTimers(), force, c.Records.GetCorrectedTime(a))
	if len(steps) == 0 {
		return records.ConvertToDeviceTime(a, next), nil
	}

	stepErrors := make([]error, len(steps))
	var requests sync.WaitGroup
	for index, step := range steps {
		requests.Go(func() { stepErrors[index] = c.performDrainStep(ctx, a, step) })
	}
	requests.Wait()
	if err := errors.Join(stepErrors...); err != nil {
		return time.Time{}, fmt.Errorf("record drain: %w", err)
	}

	if a, err = c.Records.ReadAccount(); err != nil {
		return time.Time{}, err
	}
	if steps, next = announce.PlanDrains(a, c.GetTimers(), false, c.Records.GetCorrectedTime(a)); len(steps) > 0 {
		return c.Clock.Now(), nil
	}
	return records.ConvertToDeviceTime(a, next), nil
}

func (c *Service) performDrainStep(ctx context.Context, a *announce.Account, step announce.DrainStep) error {
	if step.MayGiveUp {
		offsets := make(map[string]time.Duration)
		c.Records.SelectClockOffset(ctx, a, offsets)
		step.MayGiveUp = len(offsets) > 0
	}
	requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	var status api.DrainStatus
	var requestErr error
	crashpoint.Reach("client.drain.before-request")
	if step.Stop {
		requestErr = c.API.DeleteDrain(requestCtx, step.Login, step.Request.Version)
	} else {
		status, requestErr = c.API.PutDrain(requestCtx, step.Login, step.Request)
	}
	crashpoint.Reach("client.drain.after-request")
	if announce.NeedsDrainOrder(a, step, requestErr) {
		err := c.mailDrainOrder(ctx, a, step)
		c.LogFailure(ctx, "mail drain order", err)
		step.IsOrdered = err == nil
	}
	return c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) error {
		announce.ApplyDrain(a, step, status, requestErr, now)
		return nil
	})
}
