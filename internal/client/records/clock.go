package records

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

const (
	// clockTolerance is the difference up to which two clocks count as equal.
	clockTolerance = time.Minute
	// clockRequestTimeout is in real time. Nothing waits longer for the clock of
	// a relay that may be gone.
	clockRequestTimeout = 2 * time.Second
	// maxUnconfirmedAdvance is how far after the newest change the device's clock
	// alone may date another.
	maxUnconfirmedAdvance = 24 * time.Hour
)

// CorrectClock measures and stores the device's clock offset.
func (c *Service) CorrectClock(ctx context.Context, a *announce.Account) error {
	// An upload may be waiting. The record relays are asked after one hedge delay per own relay.
	measureCtx, cancel := context.WithTimeout(ctx, time.Duration(len(a.State.ListAddresses()))*c.GetHedgeDelay()+c.Clock.ShortenTimeout(clockRequestTimeout))
	defer cancel()
	offset := c.SelectClockOffset(measureCtx, a, make(map[string]time.Duration))
	if (offset - a.Progress.ClockOffset).Abs() < clockTolerance {
		return nil
	}
	return c.UpdateAccount(ctx, func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.Progress.SetClockOffset(offset)
		return nil
	})
}

// CheckUnconfirmedClock returns an error if the clock, corrected by offset, must
// not date a change although no relay has told the time. A date in the future
// would stay in every later version, and make contacts seem ineligible. An account
// without record relays may have no relay that tells the time, and is exempt.
func (c *Service) CheckUnconfirmedClock(a *announce.Account, offset time.Duration) error {
	newest := time.Unix(int64(a.State.Version()), 0)
	if len(a.State.ListRecordRelays()) == 0 || c.Clock.Now().Add(offset).Sub(newest) <= maxUnconfirmedAdvance {
		return nil
	}
	return errors.New("no relay answered to confirm this device's clock, which dates the change; try again when the device is online")
}

// HasClockStepped reports whether a measurement since mark is out of date, and
// then moves mark to the present.
func (c *Service) HasClockStepped(reading *clock.Reading) bool {
	if c.Clock.MeasureStep(*reading).Abs() < clockTolerance {
		return false
	}
	*reading = c.Clock.Mark()
	return true
}

// AdjustOffsetForStep returns the correction that gives the same corrected time
// as offset did at mark, if the clock has been set since.
func (c *Service) AdjustOffsetForStep(offset time.Duration, reading clock.Reading) time.Duration {
	if step := c.Clock.MeasureStep(reading); step.Abs() >= clockTolerance {
		return offset - step
	}
	return offset
}

// ComputeOffsetSince returns how far a relay's clock, which showed relayTime at
// mark, is ahead of the device's now, or 0 if that is within clockTolerance.
func (c *Service) ComputeOffsetSince(relayTime time.Time, reading clock.Reading) time.Duration {
	offset := relayTime.Add(c.Clock.MeasureElapsed(reading)).Sub(c.Clock.Now())
	if offset.Abs() < clockTolerance {
		return 0
	}
	return offset
}

// SelectClockOffset returns the correction from the median of all clocks, or the
// previous one if no relay answers. offsets has the measurements so far, by
// domain. One relay that agrees with the device makes the others unnecessary.
func (c *Service) SelectClockOffset(ctx context.Context, a *announce.Account, offsets map[string]time.Duration) time.Duration {
	var domains []string
	for _, mailbox := range a.State.ListAddresses() {
		domains = append(domains, mailbox.Domain())
	}
	c.measureClockOffsets(ctx, append(domains, a.State.ListRecordRelays()...), len(domains), offsets)
	switch {
	case len(offsets) == 0:
		return a.Progress.ClockOffset
	case hasZeroOffset(offsets):
		return 0
	}
	return account.SelectClockOffset(slices.Collect(maps.Values(offsets)))
}

func hasZeroOffset(offsets map[string]time.Duration) bool {
	return slices.Contains(slices.Collect(maps.Values(offsets)), 0)
}

// measureClockOffsets adds to offsets each of domains that answers, until one
// agrees with the device. It gives each of the first ownCount the hedge delay, so that the
// others see the device's IP address only if no own relay confirms its clock.
func (c *Service) measureClockOffsets(ctx context.Context, domains []string, ownCount int, offsets map[string]time.Duration) {
	if hasZeroOffset(offsets) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for index, domain := range domains {
		finished := make(chan struct{})
		requests.Go(func() {
			defer close(finished)
			offset, err := c.MeasureClockOffset(ctx, clockRequestTimeout, func(ctx context.Context) (api.Info, error) {
				return c.API.GetInfo(ctx, domain)
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				offsets[domain] = offset
			}
			if hasZeroOffset(offsets) {
				cancel()
			}
		})
		if index < ownCount {
			select {
			case <-finished:
			case <-ctx.Done():
			case <-time.After(c.GetHedgeDelay()):
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	requests.Wait()
}

// MeasureClockOffset returns how far the clock in the answer to request is
// ahead of the device's, or 0 if the difference is within clockTolerance.
func (c *Service) MeasureClockOffset(ctx context.Context, timeout time.Duration, request func(context.Context) (api.Info, error)) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := c.Clock.Now()
	info, err := request(ctx)
	end := c.Clock.Now()
	if err != nil || info.Time.IsZero() || (info.Time.After(start.Add(-clockTolerance)) && info.Time.Before(end.Add(clockTolerance))) {
		return 0, err
	}
	return info.Time.Sub(end), nil
}
