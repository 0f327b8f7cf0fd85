package chat

import (
	"context"
	"time"
)

// relayTimeTimeout limits FetchRelayTime, in real time.
const relayTimeTimeout = 2 * time.Second

// FetchRelayTime returns the time by the user's relays, or by the device if none tells it.
func (c *Service) FetchRelayTime(ctx context.Context) (time.Time, error) {
	stored, err := c.Records.ReadAccount()
	if err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeTimeout)
	defer cancel()
	offsets := make(map[string]time.Duration)
	offset := c.Records.SelectClockOffset(ctx, stored, offsets)
	if len(offsets) == 0 {
		offset = 0 // The clock may have been set since the previous measurement.
	}
	return c.Clock.Now().Add(offset), nil
}

// getArrivalTime returns when incoming reached the mailbox, or the present if the relay has not said so.
func (c *Service) getArrivalTime(incoming *IncomingMail) time.Time {
	if incoming.ArrivedAt.IsZero() {
		return c.Clock.Now()
	}
	return incoming.ArrivedAt
}
