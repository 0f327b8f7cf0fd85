package chat

import (
	"errors"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// An expiry is a reading of the device's clock, so setting that clock forward would end timers
// early. Comparing it with a relay's clock tells such a step from the passage of time. An offset
// is how far the relay's clock is ahead. An offset advances an expiry only to one timer period from now.
const (
	clockStateName = "expiry_clock"
	// offsetTolerance is the difference up to which two offsets count as equal.
	offsetTolerance = time.Minute
)

// clockHistory says under which offset the expiry of each row was computed.
type clockHistory struct {
	// Offset is the last measurement, made at MeasuredAt by the device's clock.
	Offset     time.Duration `json:"offset"`
	MeasuredAt time.Time     `json:"measured_at"`
	// Ranges cover the rows up to that measurement, in order.
	Ranges []offsetRange `json:"ranges"`
	// WebOffset is a later measurement against the web servers of stock relays, or nil. It postpones no expiry.
	WebOffset *time.Duration `json:"web_offset,omitempty"`
}

// offsetRange covers the rows after the previous range, up to LastID.
type offsetRange struct {
	LastID int64         `json:"last_id"`
	Offset time.Duration `json:"offset"`
}

// ApplyClockOffset records a measured offset, and postpones the expiries that were computed
// before the device's clock was set forward.
func (c *Service) ApplyClockOffset(tx *store.Tx, offset time.Duration) error {
	previous, stateErr := profile.LoadJSONState[clockHistory](tx, clockStateName)
	lastID, err := tx.GetLastMessageID()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	next := clockHistory{Offset: offset, MeasuredAt: c.Clock.Now()}
	if previous.MeasuredAt.IsZero() {
		previous.Offset = offset // One measurement shows no step.
	}
	var afterID int64
	isClockCorrect := offset.Abs() < offsetTolerance
	for _, covered := range previous.Ranges {
		if step := covered.Offset - offset; step >= offsetTolerance {
			if err := c.postponeExpiries(tx, afterID, covered.LastID, func(store.Message) time.Duration { return step }); err != nil {
				return err
			}
			covered.Offset = offset
		} else if step <= -offsetTolerance && isClockCorrect {
			if err := c.limitExpiries(tx, afterID, covered.LastID); err != nil {
				return err
			}
			covered.Offset = offset
		}
		next.addRange(covered)
		afterID = covered.LastID
	}
	isBackdated, err := tx.FindBackdatedMessages(afterID, previous.MeasuredAt, offsetTolerance)
	if err == nil && isClockCorrect {
		err = c.limitExpiries(tx, afterID, lastID)
	}
	if err != nil {
		return err
	}
	// The newer rows may precede the step or follow it.
	err = c.postponeExpiries(tx, afterID, lastID, func(row store.Message) time.Duration {
		if isBackdated[row.ID] {
			return next.MeasuredAt.Sub(row.StoredAt) // Its age is unknown.
		}
		return previous.Offset - offset
	})
	next.addRange(offsetRange{LastID: lastID, Offset: offset})
	return errors.Join(err, profile.SaveJSONState(tx, clockStateName, next))
}

func (h *clockHistory) addRange(added offsetRange) {
	if last := len(h.Ranges) - 1; last >= 0 && (h.Ranges[last].LastID == added.LastID || (h.Ranges[last].Offset-added.Offset).Abs() < offsetTolerance) {
		h.Ranges[last].LastID = added.LastID
	} else {
		h.Ranges = append(h.Ranges, added)
	}
}

// postponeExpiries postpones each row at most once, so that no relay can keep a message alive.
func (c *Service) postponeExpiries(tx *store.Tx, afterID, lastID int64, getStep func(store.Message) time.Duration) error {
	rows, err := tx.ListExpiringRange(afterID, lastID)
	for _, row := range rows {
		expiresAt := c.addClockStep(row.ExpiresAt, row.Details.Timer, getStep(row))
		if err == nil && expiresAt.After(row.ExpiresAt) && !row.Details.IsExpiryPostponed {
			row.ExpiresAt, row.Details.IsExpiryPostponed = expiresAt, true
			err = tx.SetExpiry(row)
		}
	}
	return err
}

// limitExpiries corrects the expiries that were computed under a fast clock. The relays have confirmed the present one.
func (c *Service) limitExpiries(tx *store.Tx, afterID, lastID int64) error {
	rows, err := tx.ListExpiringRange(afterID, lastID)
	for _, row := range rows {
		// The user's amendment has the expiry of its message, and the timer of its own writing.
		hasOwnTimer := row.Details.Timer != 0 && (row.Target == "" || !row.Outgoing)
		if limit := c.Clock.Now().Add(time.Duration(row.Details.Timer) * time.Second); err == nil && hasOwnTimer && row.ExpiresAt.Sub(limit) >= offsetTolerance {
			row.ExpiresAt = limit
			err = tx.SetExpiry(row)
		}
	}
	return err
}

// addClockStep postpones expiresAt by step, to at most timerSeconds from now.
func (c *Service) addClockStep(expiresAt time.Time, timerSeconds uint32, step time.Duration) time.Time {
	limit := c.Clock.Now().Add(time.Duration(timerSeconds) * time.Second)
	if expiresAt.IsZero() || step < offsetTolerance || expiresAt.After(limit) {
		return expiresAt
	}
	return clock.Earliest(expiresAt.Add(step), limit)
}

// ComputeClockLag returns an upper bound of how far the sender's clock is behind the relay's, or 0 if
// that is within offsetTolerance.
func (m *IncomingMail) ComputeClockLag() time.Duration {
	if lag := m.ArrivedAt.Sub(m.Received.Date); lag >= offsetTolerance {
		return lag + time.Second // Both dates have whole seconds.
	}
	return 0
}

// NewExpiryConverter returns a function that converts an expiry from the clock of the sibling
// that has sent incoming to that of this device.
func (c *Service) NewExpiryConverter(tx *store.Tx, incoming *IncomingMail) (func(expiresAt time.Time, timerSeconds uint32) time.Time, error) {
	own, err := profile.LoadJSONState[clockHistory](tx, clockStateName)
	var step time.Duration
	if !incoming.ArrivedAt.IsZero() {
		step = incoming.ArrivedAt.Sub(incoming.Received.Date) - own.Offset
	}
	return func(expiresAt time.Time, timerSeconds uint32) time.Time {
		return c.addClockStep(expiresAt, timerSeconds, step)
	}, err
}
