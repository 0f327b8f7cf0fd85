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
)

// Reading is the stored state of the clock.
type Reading struct {
	// Time is that of the expiry clock. It is zero in a store that has none yet.
	Time time.Time
	// SavedAt is the system's time at that moment.
	SavedAt time.Time
}

// Load returns the last reading that was saved.
func Load(reader store.Reader) (Reading, error) {
	value, found, err := reader.Get(store.NewKey(tableReading))
	if err != nil || !found {
		return Reading{}, err
	}
	row := store.NewDecoder(value, 1)
	return Reading{Time: row.ReadTime(), SavedAt: row.ReadTime()}, row.Finish()
}

// Resume returns the expiry clock of a relay whose last reading was last, which is
// zero for a new relay.
func Resume(wall *clock.Clock, last time.Time) *clock.Clock {
	start := wall.Now()
	if latest := last.Add(MaxCountedOutage); !last.IsZero() && (start.After(latest) || start.Before(last)) {
		start = latest
	}
	return wall.NewSteady(start)
}

// Run saves the readings of expiryClock until ctx is done. It then returns nil.
func Run(ctx context.Context, database *store.Store, expiryClock *clock.Clock, logger *slog.Logger) error {
	for {
		now := expiryClock.Now()
		err := database.Update(ctx, func(tx *store.Tx) error {
			tx.Set(store.NewKey(tableReading), store.NewEncoder(1).PutTime(expiryClock.Now()).PutTime(time.Now()).Bytes())
			return nil
		})
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot save the expiry clock", "error", err)
		}
		if expiryClock.WaitUntil(ctx, now.Add(saveInterval), nil) != nil {
			return nil
		}
	}
}
