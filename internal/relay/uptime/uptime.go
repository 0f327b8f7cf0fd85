// Package uptime provides the clock by which a relay's data expires.
//
// The expiry clock counts the time in which the relay has run. It is stored, so it
// continues after a restart and on a new leader, and it ignores the wall clock
// except to count up to MaxCountedOutage of each outage. A wrong wall clock
// therefore destroys nothing, and no deadline passes while the relay is down.
//
// Its readings lag behind the calendar by the length of all outages. Store and
// compare them only with one another.
//
// A History adds the gaps between the runs, which tell other relays what an old disk lacks.
package uptime

import (
	"context"
	"log/slog"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

const tableReading = store.TableMailbox + 15

const (
	// MaxCountedOutage exceeds saveInterval, so the clock resumes above any reading
	// that it gave before a crash.
	MaxCountedOutage = 15 * time.Minute
	saveInterval     = 5 * time.Minute
)

// Reading is the stored state of the clock.
type Reading struct {
	// Time is that of the expiry clock. It is zero in a store that has none yet.
	Time time.Time
	// SavedAt is the system's time at that moment.
	SavedAt time.Time

	// The other fields have a second row, which earlier releases neither read nor update.
	wallTime time.Time
	epoch    string
	gaps     []gap
	outages  []outage // In a third row.
}

func buildHistoryKey() store.Key { return store.NewKey(tableReading).AppendByte(1) }

// Load returns the last reading that was saved.
func Load(reader store.Reader) (Reading, error) {
	value, found, err := reader.Get(store.NewKey(tableReading))
	if err != nil || !found {
		return Reading{}, err
	}
	row := store.NewDecoder(value, 1)
	last := Reading{Time: row.ReadTime(), SavedAt: row.ReadTime()}
	if err := row.Finish(); err != nil {
		return last, err
	}
	if last.outages, err = loadOutages(reader); err != nil {
		return last, err
	}
	if value, found, err = reader.Get(buildHistoryKey()); err != nil || !found {
		return last, err
	}
	row = store.NewDecoder(value, 1)
	if readingTime, wallTime := row.ReadTime(), row.ReadTime(); readingTime.Equal(last.Time) {
		last.wallTime = wallTime
	}
	last.epoch = row.ReadString()
	for range row.ReadCount() {
		last.gaps = append(last.gaps, gap{row.ReadTime(), row.ReadTime(), row.ReadBool()})
	}
	return last, row.Finish()
}

func saveReading(tx *store.Tx, reading Reading) {
	tx.Set(store.NewKey(tableReading), store.NewEncoder(1).PutTime(reading.Time).PutTime(reading.SavedAt).Bytes())
	row := store.NewEncoder(1).PutTime(reading.Time).PutTime(reading.wallTime).PutString(reading.epoch).PutUint(uint64(len(reading.gaps)))
	for _, each := range reading.gaps {
		row.PutTime(each.start).PutTime(each.end).PutBool(each.isLoss)
	}
	tx.Set(buildHistoryKey(), row.Bytes())
	saveOutages(tx, reading.outages)
}

// CopyHistory gives the store of tx the clock and the gaps of the store that it replaces, whose epoch is sourceEpoch.
func CopyHistory(source store.Reader, sourceEpoch string, tx *store.Tx) error {
	last, err := Load(source)
	if err != nil || last.SavedAt.IsZero() {
		return err
	}
	// The new store is in its first epoch. Only a restore since the reading must look like a change.
	if last.epoch == "" || last.epoch == sourceEpoch {
		sourceEpoch = ""
	}
	last.epoch = sourceEpoch
	saveReading(tx, last)
	return nil
}

// measureOutage returns how far wall has advanced since the reading.
func (r Reading) measureOutage(wall *clock.Clock) time.Duration {
	switch {
	case !r.wallTime.IsZero():
		return wall.Now().Sub(r.wallTime)
	case !r.SavedAt.IsZero():
		return time.Duration(float64(time.Since(r.SavedAt)) * wall.Scale())
	}
	return wall.Now().Sub(r.Time)
}

// Resume returns the expiry clock of a relay whose last reading was last, which is
// zero for a new relay.
func Resume(wall *clock.Clock, last Reading) *clock.Clock {
	if last.Time.IsZero() {
		return wall.NewSteady(wall.Now())
	}
	outage := last.measureOutage(wall)
	if outage < 0 || outage > MaxCountedOutage {
		outage = MaxCountedOutage
	}
	return wall.NewSteady(last.Time.Add(outage))
}

// Run saves the readings of history until ctx is done. It then returns nil.
func Run(ctx context.Context, database *store.Store, history *History, logger *slog.Logger) error {
	for {
		now := history.ExpiryClock.Now()
		err := database.Update(ctx, func(tx *store.Tx) error {
			saveReading(tx, history.takeReading())
			return nil
		})
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot save the expiry clock", "error", err)
		}
		if history.ExpiryClock.WaitUntil(ctx, now.Add(saveInterval), history.wakeSaver) != nil {
			return nil
		}
	}
}
