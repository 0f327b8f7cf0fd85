package chat

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// A stamp from a fast clock would exceed those of later messages whose writers have not fetched it. No receiver can
// correct that, since all must agree. So the writer stamps by the time that its relays have told at the login.

// stampClock has the last reading of each relay that this process has logged in to.
type stampClock struct {
	mutex    sync.Mutex
	readings map[string]relayReading
}

type relayReading struct {
	time time.Time
	// mark precedes the request for time.
	local clock.Reading
}

// listRelayTimes returns the present time of each relay that has a valid reading.
func (c *Service) listRelayTimes() (times []time.Time) {
	c.stampClock.mutex.Lock()
	defer c.stampClock.mutex.Unlock()
	for _, reading := range c.stampClock.readings {
		// A suspension looks like a step, and stops the monotonic clock.
		if c.Clock.MeasureStep(reading.local).Abs() < offsetTolerance {
			times = append(times, reading.time.Add(c.Clock.MeasureElapsed(reading.local)))
		}
	}
	return times
}

// getStampTime returns the device's time, or the latest time of a relay if the device is ahead of them all.
func (c *Service) getStampTime() time.Time {
	latest := slices.MaxFunc(append(c.listRelayTimes(), time.Time{}), time.Time.Compare)
	if now := c.Clock.Now(); latest.IsZero() || now.Sub(latest) < offsetTolerance {
		return now
	}
	return latest
}

// ApplyRelayTime takes the time that domain has told after mark, and lowers the stamps
// of the messages that were written under a fast clock and never submitted.
func (c *Service) ApplyRelayTime(ctx context.Context, domain string, relayTime time.Time, reading clock.Reading) error {
	if relayTime.IsZero() {
		return nil
	}
	c.stampClock.mutex.Lock()
	if c.stampClock.readings == nil {
		c.stampClock.readings = map[string]relayReading{}
	}
	c.stampClock.readings[domain] = relayReading{relayTime, reading}
	c.stampClock.mutex.Unlock()
	now := c.getStampTime()
	listAhead := func(tx *store.Tx) ([]store.Message, error) {
		return tx.ListUnsentMessagesStampedAfter(now.Add(offsetTolerance).UnixMilli())
	}
	if rows, err := profile.Read(c.Profile, listAhead); err != nil || len(rows) == 0 {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		rows, err := listAhead(tx)
		for index := 0; index < len(rows) && err == nil; index++ {
			var stamp int64
			if stamp, err = computeStamp(tx, rows[index].GetChat(), now, rows[index].Details.Stamp); err == nil && stamp < rows[index].Details.Stamp {
				rows[index].Details.Stamp = stamp
				err = tx.SetMessageContent(rows[index])
			}
		}
		return err
	})
}
