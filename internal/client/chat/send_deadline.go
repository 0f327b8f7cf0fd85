package chat

import (
	"strconv"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Each device shows a message for a whole timer period, but none may send it once it has expired on the
// device that wrote it. headerExpiresAt has that time by the relay's clock, in Unix seconds.
const headerExpiresAt = "vostok-expires-at"

// RecordWebClockOffset records how far the web servers of the user's relays, all of them stock relays, are ahead of the device.
func RecordWebClockOffset(tx *store.Tx, offset time.Duration) error {
	history, err := profile.LoadJSONState[clockHistory](tx, clockStateName)
	if err != nil {
		return err
	}
	history.WebOffset = &offset
	return profile.SaveJSONState(tx, clockStateName, history)
}

// findRelayOffset returns the last measurement of how far the relay's clock is ahead, or 0.
func findRelayOffset(tx *store.Tx) (offset time.Duration, found bool, err error) {
	history, err := profile.LoadJSONState[clockHistory](tx, clockStateName)
	if history.WebOffset != nil {
		return *history.WebOffset, true, err
	}
	return history.Offset, !history.MeasuredAt.IsZero(), err
}

// encodeSendDeadline leaves the header out if no relay has ever told the time.
func encodeSendDeadline(tx *store.Tx, row store.Message, headers map[string]string) error {
	deadline := row.Details.SendDeadline
	if deadline.IsZero() && !row.ExpiresAt.IsZero() {
		offset, found, err := findRelayOffset(tx)
		if err != nil || !found {
			return err
		}
		deadline = row.ExpiresAt.Add(offset)
	}
	if !deadline.IsZero() {
		headers[headerExpiresAt] = strconv.FormatInt(deadline.Unix()+1, 10)
	}
	return nil
}

// decodeSendDeadline returns the SendDeadline of row, which is incoming from a sibling. Without the header,
// the timer has started before the arrival.
func decodeSendDeadline(row store.Message, incoming *IncomingMail) time.Time {
	if seconds, err := strconv.ParseUint(incoming.Received.Headers[headerExpiresAt], 10, 36); err == nil {
		return time.Unix(int64(seconds), 0).UTC()
	}
	if row.ExpiresAt.IsZero() || incoming.ArrivedAt.IsZero() {
		return time.Time{}
	}
	return incoming.ArrivedAt.Add(time.Duration(row.Details.Timer) * time.Second)
}

// isPastSendDeadline takes now by the device's clock.
func isPastSendDeadline(tx *store.Tx, row store.Message, now time.Time) (bool, error) {
	if row.Details.SendDeadline.IsZero() {
		return false, nil
	}
	offset, _, err := findRelayOffset(tx)
	return !now.Add(offset).Before(row.Details.SendDeadline), err
}
