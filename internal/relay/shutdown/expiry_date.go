package shutdown

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/store"
)

// The closing date is also stored as a reading of the expiry clock, which a wrong wall clock does not advance.

func buildExpiryDateKey() store.Key { return store.NewKey(tableState).AppendString("expiry date") }

// loadExpiryDate returns zero unless the stored reading is that of date.
func loadExpiryDate(reader store.Reader, date time.Time) (time.Time, error) {
	value, found, err := reader.Get(buildExpiryDateKey())
	if err != nil || !found {
		return time.Time{}, err
	}
	row := store.NewDecoder(value, 1)
	if storedDate, reading := row.ReadTime(), row.ReadTime(); storedDate.Equal(date) {
		return reading, row.Finish()
	}
	return time.Time{}, row.Finish()
}

// GetClosingExpiry returns the date of the notice on the expiry clock, or zero if there is none.
func GetClosingExpiry(reader store.Reader) (time.Time, error) {
	date, err := GetClosingDate(reader)
	if date.IsZero() {
		return date, err
	}
	return loadExpiryDate(reader, date)
}

// saveExpiryDate keeps the first reading of date.
func (s *Service) saveExpiryDate(tx *store.Tx, date time.Time) error {
	reading, err := loadExpiryDate(tx, date)
	if err == nil && reading.IsZero() {
		reading = s.options.ExpiryClock.Now().Add(date.Sub(s.options.Clock.Now()))
		tx.Set(buildExpiryDateKey(), store.NewEncoder(1).PutTime(date).PutTime(reading).Bytes())
	}
	return err
}

// GetConfirmedTime returns the wall time, or the earlier one that the relay's uptime since the
// announcement of date confirms. It returns zero if date is not the announced one.
func (s *Service) GetConfirmedTime(ctx context.Context, date time.Time) (confirmed time.Time, _ error) {
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		reading, err := loadExpiryDate(reader, date)
		if !reading.IsZero() {
			confirmed = date.Add(min(s.options.ExpiryClock.Now().Sub(reading), s.options.Clock.Now().Sub(date)))
		}
		return err
	})
	return confirmed, err
}
