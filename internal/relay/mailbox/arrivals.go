package mailbox

import (
	"time"

	"example.org/vostok/internal/relay/store"
)

const recentHourCount = 24

// Arrivals counts the chat for old addresses: those that are draining, retired or
// dormant. Updates are left out, since nobody waits for an answer to one. The times
// are on the expiry clock, so an outage does not count as a period without mail.
type Arrivals struct {
	Total uint64
	// Recent covers the current hour and the 23 before it.
	Recent uint64
}

// arrivalLog is the stored form of Arrivals.
type arrivalLog struct {
	total  uint64
	lastAt time.Time
	// hourlyCounts starts with the hour of lastAt, and goes back in time.
	hourlyCounts [recentHourCount]uint64
}

// loadArrivalLog returns the log with hourlyCounts starting at the hour of now.
func loadArrivalLog(reader store.Reader, now time.Time) (log arrivalLog, err error) {
	value, found, err := reader.Get(store.NewKey(tableArrivals))
	if err != nil || !found {
		return log, err
	}
	row := store.NewDecoder(value, 1)
	log.total, log.lastAt = row.ReadUint(), row.ReadTime()
	elapsedHours := max(now.Unix()/3600-log.lastAt.Unix()/3600, 0)
	for age := range int64(recentHourCount) {
		if count := row.ReadUint(); age+elapsedHours < recentHourCount {
			log.hourlyCounts[age+elapsedHours] = count
		}
	}
	return log, row.Finish()
}

func (s *Service) addArrivals(tx *store.Tx, count int) error {
	if count == 0 {
		return nil
	}
	now := s.expiryClock.Now()
	log, err := loadArrivalLog(tx, now)
	log.hourlyCounts[0] += uint64(count)
	row := store.NewEncoder(1).PutUint(log.total + uint64(count)).PutTime(now)
	for _, hourlyCount := range log.hourlyCounts {
		row.PutUint(hourlyCount)
	}
	tx.Set(store.NewKey(tableArrivals), row.Bytes())
	return err
}

// GetArrivals returns the counts.
func (s *Service) GetArrivals(reader store.Reader) (Arrivals, error) {
	log, err := loadArrivalLog(reader, s.expiryClock.Now())
	arrivals := Arrivals{Total: log.total}
	for _, count := range log.hourlyCounts {
		arrivals.Recent += count
	}
	return arrivals, err
}

// ConvertToWallTime returns the time on the wall clock that is as far from now as
// reading is on the expiry clock. Zero stays zero.
func (s *Service) ConvertToWallTime(reading time.Time) time.Time {
	if reading.IsZero() {
		return reading
	}
	return s.clock.Now().Add(reading.Sub(s.expiryClock.Now())).UTC().Round(time.Second)
}
