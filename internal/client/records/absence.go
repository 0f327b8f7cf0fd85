package records

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/timing"
)

// longAbsence is the length of a drain. A sibling may have left the device's relays that long ago, and
// their domains may have other owners, who must get neither the password nor the recipients of its mail.
const longAbsence = timing.DrainDuration

// answerStateName has the time at which a record relay last answered ReadRecordRelays.
const answerStateName = "record_relay_answer"

// absenceCheck makes concurrent callers wait for one read.
type absenceCheck struct {
	mutex  sync.Mutex
	readAt time.Time
}

// getLastRecordRequest returns the zero time if the device has never asked for the account record.
func getLastRecordRequest(a *announce.Account) (last time.Time) {
	for _, known := range a.Progress.Copies {
		if known.At.After(last) {
			last = known.At
		}
	}
	return last
}

// readAfterAbsence merges the account record from the record relays, without a login, if the device has
// siblings and has not asked for it within longAbsence. A relay's failure is no error.
func (c *Service) readAfterAbsence(ctx context.Context) error {
	c.absence.mutex.Lock()
	defer c.absence.mutex.Unlock()
	if c.Clock.Now().Sub(c.absence.readAt).Abs() < longAbsence {
		return nil
	}
	a, err := c.ReadAccount()
	if err != nil {
		return err
	}
	if last := getLastRecordRequest(a); last.IsZero() || c.GetCorrectedTime(a).Sub(last) < longAbsence || !a.State.HasSiblings() {
		return nil
	}
	if err := c.ReadRecordRelays(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	c.absence.readAt = c.Clock.Now()
	return nil
}

// ReadRecordRelays merges the account record from the record relays if the device has siblings. It uses no own
// relay, since one that a sibling has left could withhold that change. A relay's failure is no error.
func (c *Service) ReadRecordRelays(ctx context.Context) error {
	a, err := c.ReadAccount()
	if err != nil || !a.State.HasSiblings() {
		return err
	}
	hosts := slices.DeleteFunc(slices.Clone(a.State.ListRecordRelays()), func(host string) bool {
		return slices.ContainsFunc(a.State.ListAddresses(), func(own profile.Address) bool { return own.Domain() == host })
	})
	results, err := c.NewRecordProxy().mergeCopies(ctx, a, hosts, nil)
	if err != nil || ctx.Err() != nil || len(results) == 0 {
		return err
	}
	return c.UpdateAccount(ctx, func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		hasAnswer := false
		for _, result := range results {
			hasAnswer = hasAnswer || result.State != nil
			if result.State != nil && stored.State.Merge(result.State) {
				tx.NotifyWatcher()
			}
		}
		if !hasAnswer {
			return nil
		}
		return profile.SaveJSONState(tx, answerStateName, c.Clock.Now())
	})
}

// MayHaveMissedDrain reports whether a sibling may have left a current relay, which this device last reached
// at lastContact, a whole drain ago. That needs a device which no record relay has answered since.
func (c *Service) MayHaveMissedDrain(tx *store.Tx, lastContact time.Time) (bool, error) {
	now := c.Clock.Now()
	if lastContact.IsZero() || now.Sub(lastContact) < longAbsence {
		return false, nil
	}
	answeredAt, err := profile.LoadJSONState[time.Time](tx, answerStateName)
	return now.Sub(answeredAt).Abs() >= longAbsence, err
}
