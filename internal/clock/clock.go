// Package clock provides the time that protocol timers run on.
//
// A Clock is the system clock unless a local network scales it or jumps the
// calendar. Processes that build a Clock from equal Settings agree on the time
// without communicating. Socket timeouts always use real time.
package clock

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxTimerDuration bounds one real timer. Timers follow the monotonic clock,
// which stops while a device is suspended, so long waits recheck the wall time.
const maxTimerDuration = time.Minute

// Jump is a scheduled step of the calendar.
type Jump struct {
	// At is the real time of the step.
	At time.Time `json:"at"`
	// By is the size of the step.
	By time.Duration `json:"by_nanoseconds"`
}

// Settings define a Clock. The zero value is the system clock.
type Settings struct {
	// Scale is the number of clock seconds per real second; 0 means 1.
	Scale float64
	// Origin is the real time at which scaling starts; zero means now.
	Origin time.Time
	// Offset is added to every reading.
	Offset time.Duration
	// Jumps are applied as real time passes them.
	Jumps []Jump
	// ReadUptime, unless nil, replaces the system's uptime.
	ReadUptime func() Uptime
}

// Clock is safe for concurrent use.
type Clock struct {
	scale  float64
	origin time.Time
	offset atomic.Int64
	// steps is the part of offset that Step has added.
	steps atomic.Int64
	// initialOffset is Settings.Offset.
	initialOffset time.Duration
	readUptime    func() Uptime
	// source is set in a clock from NewSteady, and start is then its first reading.
	source *Clock
	start  Reading

	mutex  sync.Mutex
	jumped chan struct{} // closed and replaced by every Jump and Step
}

// System returns a clock that starts equal to the system clock.
func System() *Clock { return New(Settings{}) }

// New returns the clock that settings define.
func New(settings Settings) *Clock {
	c := &Clock{scale: settings.Scale, origin: settings.Origin.Round(0), jumped: make(chan struct{})}
	if c.scale <= 0 {
		c.scale = 1
	}
	if c.origin.IsZero() {
		c.origin = time.Now().Round(0)
	}
	if c.readUptime = settings.ReadUptime; c.readUptime == nil {
		c.readUptime = readSystemUptime
	}
	c.initialOffset = settings.Offset
	c.offset.Store(int64(settings.Offset))
	for _, jump := range settings.Jumps {
		if delay := time.Until(jump.At); delay > 0 {
			time.AfterFunc(delay, func() { c.Jump(jump.By) })
		} else {
			c.Jump(jump.By)
		}
	}
	return c
}

// NewSteady returns a clock that reads start now, and then measures the time that
// passes on c. It follows Jump, and ignores Step and any change of the system's
// wall clock.
func (c *Clock) NewSteady(start time.Time) *Clock {
	return &Clock{scale: c.scale, source: c, start: Reading{start.Round(0).Add(-c.sumJumps()), time.Now()}}
}

// sumJumps returns the offset without the steps.
func (c *Clock) sumJumps() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.offset.Load() - c.steps.Load())
}

// getSource returns the clock whose jumps c follows.
func (c *Clock) getSource() *Clock { return cmp.Or(c.source, c) }

// Now returns the current time, without a monotonic reading.
func (c *Clock) Now() time.Time {
	if c.source != nil {
		return c.start.wall.Add(c.MeasureElapsed(c.start) + c.source.sumJumps())
	}
	now := time.Now().Round(0)
	if c.scale != 1 {
		now = c.origin.Add(time.Duration(float64(now.Sub(c.origin)) * c.scale))
	}
	return now.Add(time.Duration(c.offset.Load()))
}

// Scale returns the number of clock seconds per real second.
func (c *Clock) Scale() float64 { return c.scale }

// ToRealDuration returns the real time in which the clock advances by duration.
func (c *Clock) ToRealDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / c.scale)
}

// ShortenTimeout returns the real timeout for a request that a protocol deadline
// is waiting for and that may fail without harm. It follows the time scale, but
// keeps a fifth of timeout, because sockets and disks do not get faster.
func (c *Clock) ShortenTimeout(timeout time.Duration) time.Duration {
	return max(c.ToRealDuration(timeout), timeout/5)
}

// Jump steps the clock by duration, and ends the waits whose deadline it passes.
// It stands for the passage of that much time.
func (c *Clock) Jump(duration time.Duration) { c.getSource().addOffset(duration, 0) }

// Step is Jump for a wall clock that is set wrongly, or corrected: no time passes.
func (c *Clock) Step(duration time.Duration) { c.getSource().addOffset(duration, duration) }

func (c *Clock) addOffset(duration, step time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.steps.Add(int64(step))
	c.offset.Add(int64(duration))
	close(c.jumped)
	c.jumped = make(chan struct{})
}

// Reading is the time of a Clock together with that of the monotonic clock.
type Reading struct{ wall, monotonic time.Time }

// Mark returns the present, for MeasureElapsed and MeasureStep.
func (c *Clock) Mark() Reading { return Reading{c.Now(), time.Now()} }

// MeasureElapsed returns how far the clock has run since reading, without its steps.
func (c *Clock) MeasureElapsed(reading Reading) time.Duration {
	return time.Duration(float64(time.Since(reading.monotonic)) * c.scale)
}

// MeasureStep returns by how much the clock was set forward since reading, or the
// device was suspended. It is negative if the clock was set back.
func (c *Clock) MeasureStep(reading Reading) time.Duration {
	return c.Now().Sub(reading.wall) - c.MeasureElapsed(reading)
}

// Sleep waits until the clock has advanced by duration or is set back. It returns
// an error only if ctx ends first.
func (c *Clock) Sleep(ctx context.Context, duration time.Duration) error {
	now := c.Now()
	return c.WaitUntilFrom(ctx, now, now.Add(duration), make(chan struct{}))
}

// WaitUntil waits until the clock reaches deadline or wake is ready. A zero
// deadline and a nil wake never end the wait. It returns an error only if ctx
// ends first.
//
// With a wake channel, the wait also ends when the clock is set back by more than
// a minute: the caller has computed deadline from a reading that was wrong.
func (c *Clock) WaitUntil(ctx context.Context, deadline time.Time, wake <-chan struct{}) error {
	return c.WaitUntilFrom(ctx, c.Now(), deadline, wake)
}

// WaitUntilFrom is WaitUntil for a deadline that was computed after the reading
// latest. It also notices that the clock was set back before the call.
func (c *Clock) WaitUntilFrom(ctx context.Context, latest, deadline time.Time, wake <-chan struct{}) error {
	for ctx.Err() == nil {
		var jumped <-chan struct{}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			source := c.getSource()
			source.mutex.Lock()
			jumped = source.jumped
			source.mutex.Unlock()
			now := c.Now()
			remaining := deadline.Sub(now)
			if remaining <= 0 || (wake != nil && latest.Sub(now) > time.Minute) {
				return nil
			}
			latest = now
			expired = time.After(min(max(c.ToRealDuration(remaining), time.Nanosecond), maxTimerDuration))
		}
		select {
		case <-wake:
			return nil
		case <-ctx.Done():
		case <-jumped:
		case <-expired:
		}
	}
	return ctx.Err()
}

// Earliest returns the earlier of two deadlines, where zero means none.
func Earliest(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
