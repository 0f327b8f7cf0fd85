package profile

import (
	"time"

	"example.org/vostok/internal/client/announce"
)

// AnnouncementOptions are the timers of announcements. Zero fields take their
// defaults. All devices of an account should use the same values.
type AnnouncementOptions struct {
	// Hold is the time from the first change of a burst until the relay releases
	// the updates. The default is 12 minutes.
	Hold time.Duration
	// FailoverGrace is how long a relay may be overdue with the updates before the
	// device gives them to another. The default is 5 minutes.
	FailoverGrace time.Duration
	// LookupDelay is how long a message may be queued, without a known outage, before the
	// device looks for a newer relay list. The default is 10 seconds.
	LookupDelay time.Duration
}

// AutoMoveOptions are the timers of automatic moves. Zero fields take their defaults.
// All devices of an account should use the same values.
type AutoMoveOptions struct {
	// IsDisabled keeps this Client from planning or making any, whatever the account's setting is.
	IsDisabled bool
	// Spread is the period after a shutdown notice in which the relay's users move. The default is 48 hours.
	Spread time.Duration
	// UrgentSpread replaces it if the relay closes in under 32 days, or is dead. The default is 1 hour.
	UrgentSpread time.Duration
	// MinOutage is the outage that a partner must report of a dead relay. The default is 3 days.
	MinOutage time.Duration
}

// GetTimers returns the announcement timers, with defaults for zero values.
func (c *Profile) GetTimers() announce.Timers {
	options := c.Options.Announcement
	return announce.Timers{Hold: options.Hold, FailoverGrace: options.FailoverGrace}
}

// DirectReadTimeout limits a read from a record relay, in real time.
const DirectReadTimeout = 5 * time.Second

// AccountRequestTimeout limits a request about the account, in real time.
const AccountRequestTimeout = 15 * time.Second
