package chat

import (
	"context"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// No relay has seen the clock under which a message was written offline, so no offset shows that this
// clock had stood still. The system's uptime gives the true age of the message until the next boot.

// recordUptimeAtExpiry completes an outgoing row that has its StoredAt and its ExpiresAt.
func (c *Service) recordUptimeAtExpiry(row *store.Message) {
	if row.ExpiresAt.IsZero() {
		return
	}
	if uptime := c.Clock.ReadUptime(); uptime.BootID != "" {
		uptime.Elapsed += row.ExpiresAt.Sub(row.StoredAt)
		row.Details.UptimeAtExpiry = uptime
	}
}

// PostponeUnsentExpiries undoes the effect that setting the device's clock forward has had on the
// timers of unsent messages. It uses no network.
func (c *Service) PostponeUnsentExpiries(ctx context.Context) error {
	if rows, err := profile.Read(c.Profile, c.listPrematureExpiries); err != nil || len(rows) == 0 {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		rows, err := c.listPrematureExpiries(tx)
		for _, row := range rows {
			if err == nil {
				err = tx.SetExpiry(row)
			}
		}
		return err
	})
}

// listPrematureExpiries returns the rows that PostponeUnsentExpiries changes, with that change.
func (c *Service) listPrematureExpiries(tx *store.Tx) (changed []store.Message, err error) {
	rows, err := tx.ListUnsentExpiringMessages()
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	now, uptime := c.Clock.Now(), c.Clock.ReadUptime()
	for _, row := range rows {
		deadline := row.Details.UptimeAtExpiry
		expiresAt := now.Add(deadline.Elapsed - uptime.Elapsed)
		if uptime.BootID != "" && deadline.BootID == uptime.BootID && expiresAt.Sub(row.ExpiresAt) >= offsetTolerance {
			row.ExpiresAt, row.Details.IsExpiryPostponed = expiresAt, true
			changed = append(changed, row)
		}
	}
	return changed, nil
}
