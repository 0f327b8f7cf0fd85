package shutdown

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// A reminder is a further mailing of the notice, to the accounts that are not draining. Any mailing
// covers all reminders that were due at its start, so a relay that was down sends at most one.

// reminderDays has the days before the date at which reminders are due, in order.
var reminderDays = [...]int{30, 7, 1}

// mailing describes the latest mailing. A notice of an earlier release has the zero value.
type mailing struct {
	startedAt  time.Time
	isReminder bool
}

func buildMailingKey() store.Key { return store.NewKey(tableState).AppendString("mailing") }

func loadMailing(reader store.Reader) (mailing, error) {
	value, found, err := reader.Get(buildMailingKey())
	if err != nil || !found {
		return mailing{}, err
	}
	row := store.NewDecoder(value, 1)
	return mailing{row.ReadTime(), row.ReadBool()}, row.Finish()
}

// startMailing replaces any mailing in progress. announced is nil for a withdrawal.
func (s *Service) startMailing(tx *store.Tx, announced *api.ShutdownNotice, isReminder bool) {
	tx.Set(buildMailingKey(), store.NewEncoder(1).PutTime(s.options.Clock.Now()).PutBool(isReminder).Bytes())
	s.save(tx, State{Notice: announced, IsMailing: true})
}

// scheduleReminder starts the next reminder if it is due, and otherwise adds its timer.
func (s *Service) scheduleReminder(tx *store.Tx, state State) error {
	latest, mailingErr := loadMailing(tx)
	isMinimal, err := account.IsMinimal(tx)
	now := s.options.Clock.Now()
	if err := errors.Join(mailingErr, err); err != nil || state.Notice == nil || state.IsMailing || isMinimal || !now.Before(state.Notice.Date) {
		return err
	}
	for _, dayCount := range reminderDays {
		dueAt := state.Notice.Date.AddDate(0, 0, -dayCount)
		if !dueAt.After(latest.startedAt) {
			continue
		} else if dueAt.After(now) {
			s.timers.Add(tx, dueAt, nil)
		} else {
			s.startMailing(tx, state.Notice, true)
		}
		break
	}
	return nil
}

// resumeNotice schedules the next reminder. A notice of an earlier release lacks its timer and its
// expiry date, and a wall clock that was past the date has consumed the timer.
func (s *Service) resumeNotice(ctx context.Context) error {
	var date time.Time
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		date, err = GetClosingDate(reader)
		return err
	})
	if err != nil || date.IsZero() {
		return err
	}
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		date, err := GetClosingDate(tx)
		if err != nil || date.IsZero() {
			return err
		}
		s.timers.Add(tx, time.Unix(1, 0), nil)
		return s.saveExpiryDate(tx, date)
	})
}
