package profile

import (
	"time"

	"example.org/vostok/internal/client/announce"
)

// GetTimers returns the announcement timers, with defaults for zero values.
func (c *Profile) GetTimers() announce.Timers {
	options := c.Options.Announcement
	return announce.Timers{Hold: options.Hold, FailoverGrace: options.FailoverGrace}
}

// DirectReadTimeout limits a read from a record relay, in real time.
const DirectReadTimeout = 5 * time.Second

// AccountRequestTimeout limits a request about the account, in real time.
const AccountRequestTimeout = 15 * time.Second
