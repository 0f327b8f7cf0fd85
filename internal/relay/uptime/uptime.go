// Package uptime provides the clock by which a relay's data expires.
//
// The expiry clock counts the time in which the relay has run. It is stored, so it
// continues after a restart and on a new leader, and it ignores the wall clock
// except to count up to MaxCountedOutage of each outage. A wrong wall clock
// therefore destroys nothing, and no deadline passes while the relay is down.
//
// Its readings lag behind the calendar by the length of all outages. Store and
// compare them only with one another.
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
	// stopTimeout bounds the real time by which a save that cannot start delays the end of Run.
	stopTimeout = 2 * time.Second
)

// Reading is the stored state of the clock.
type Reading struct {
	// Time is that of the expiry clock. It is zero in a store that has none yet.
	Time time.Time
	// SavedAt is the system's time at that moment.
	SavedAt time.Time
	// wallTime is that of the relay's wall clock. A row of version 1 lacks it.
	wallTime time.Time
}

const readingVersion = 2

// Load returns the last reading that was saved.
func Load(reader store.Reader) (Reading, error) {
	value, found, err := reader.Get(store.NewKey(tableReading))
	if err != nil || !found {
		return Reading{}, err
	}
	version := store.SelectVersion(value, 1, readingVersion)
	row := store.NewDecoder(value, version)
	last := Reading{Time: row.ReadTime(), SavedAt: row.ReadTime()}
	if version == readingVersion {
		last.wallTime = row.ReadTime()
	}
	return last, row.Finish()
}

func saveReading(tx *store.Tx, reading Reading) {
	tx.Set(store.NewKey(tableReading), store.NewEncoder(readingVersion).PutTime(reading.Time).PutTime(reading.SavedAt).PutTime(reading.wallTime).Bytes())
}

// CopyReading gives the store of tx the clock of the store that it replaces.
func CopyReading(source store.Reader, tx *store.Tx) error {
	last, err := Load(source)
	if err == nil && !last.SavedAt.IsZero() {
		saveReading(tx, last)
	}
	return err
}

// HasLossGap reports whether store format 4 has recorded a restore, or a rollback that a sender has noticed.
func HasLossGap(reader store.Reader) (hasLoss bool, _ error) {
	value, found, err := reader.Get(store.NewKey(tableReading).AppendByte(1))
	if err != nil || !found {
		return false, err
	}
	row := store.NewDecoder(value, 1)
	_, _, _ = row.ReadTime(), row.ReadTime(), row.ReadString() // Two clocks and the incarnation.
	for range row.ReadCount() {
		_, _ = row.ReadTime(), row.ReadTime() // The start and the end.
		hasLoss = row.ReadBool() || hasLoss
	}
	return hasLoss, row.Finish()
}

// NewMigration returns the step to store format 5, which deletes the rows of gaps and outages.
func NewMigration() store.Migration {
	table := store.NewKey(tableReading)
	return store.NewRangeDeletion(5, "gaps", table.AppendByte(0), table.End())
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

// Run saves the readings of expiry, a result of Resume, until ctx is done. It then finishes a save that is
// due, which may have more than MaxCountedOutage of running time, and returns nil.
func Run(ctx context.Context, database *store.Store, wall, expiry *clock.Clock, logger *slog.Logger) error {
	saveCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		select {
		case <-time.After(stopTimeout):
			cancel()
		case <-saveCtx.Done():
		}
	})()
	for {
		dueAt := expiry.Now().Add(saveInterval)
		err := database.Update(saveCtx, func(tx *store.Tx) error {
			saveReading(tx, Reading{expiry.Now(), time.Now(), wall.Now()})
			return nil
		})
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot save the expiry clock", "error", err)
		}
		if expiry.WaitUntil(ctx, dueAt, nil) != nil && (saveCtx.Err() != nil || expiry.Now().Before(dueAt)) {
			return nil
		}
	}
}
