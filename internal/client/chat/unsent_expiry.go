package chat

import (
	"context"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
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

// keepUnsentMessage is for a row that has expired by the device's clock. If it is an unsent message and the uptime cannot confirm
// that, the clock may have stood still. The message is then not sent, but stays for another timer period as a failed one.
func (c *Service) keepUnsentMessage(tx *store.Tx, id int64) (isKept bool, err error) {
	row, _, err := tx.GetMessage(id)
	if err != nil || !row.Outgoing || row.From != "" || row.Kind != store.KindShown || row.Details.MayHaveExpired {
		return false, err
	}
	if bootID := c.Clock.ReadUptime().BootID; bootID != "" && bootID == row.Details.UptimeAtExpiry.BootID {
		return false, nil
	}
	if deliveries, err := tx.ListDeliveries(id, false); err != nil || len(deliveries) == 0 {
		return false, err // A sibling has written it.
	}
	row.ExpiresAt = c.Clock.Now().Add(time.Duration(row.Details.Timer) * time.Second)
	row.Details.MayHaveExpired, row.Details.UptimeAtExpiry = true, clock.Uptime{}
	tx.OnCommit(func() {
		c.Logger.Warn("a message may have expired before it could be sent; it stays in the history as failed for one timer period", "id", id)
	})
	return true, tx.SetExpiry(row)
}
