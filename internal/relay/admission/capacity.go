package admission

import (
	"time"

	"example.org/vostok/internal/relay/store"
)

const (
	// diskBytesPerAccount is room for an account's waiting updates and some chat.
	diskBytesPerAccount = 64 << 10
	// overloadPeriod is how long a relay counts as overloaded, so that a daily peak stays visible.
	overloadPeriod = 24 * time.Hour
	// connectionReserveDivisor sets the share of the connections that is kept for existing users and other relays.
	connectionReserveDivisor = 10
	// signUpRetryDelay exceeds what a client waits, so that it turns to its next relay.
	signUpRetryDelay = 10 * time.Minute
	// maxDiskReadingAge is that of the store's own figure for free space.
	maxDiskReadingAge = 250 * time.Millisecond

	signUpCountsVersion = 1
)

func (g *Gate) isOverloaded() bool {
	overloadedAt := g.overloadedAt.Load()
	return overloadedAt != nil && g.clock.Now().Sub(*overloadedAt).Abs() < overloadPeriod
}

// dailyCounts has a figure for each of two consecutive days.
type dailyCounts struct{ day, today, yesterday uint64 }

// advanceTo keeps the figures if the clock was set back.
func (c dailyCounts) advanceTo(now time.Time) dailyCounts {
	switch day := uint64(now.Unix() / int64(24*time.Hour/time.Second)); {
	case day <= c.day:
		return dailyCounts{day, c.today, c.yesterday}
	case day == c.day+1:
		return dailyCounts{day: day, yesterday: c.today}
	default:
		return dailyCounts{day: day}
	}
}

func (g *Gate) loadSignUpCounts(reader store.Reader) (counts dailyCounts, err error) {
	value, found, err := reader.Get(store.NewKey(tableSignUpCounts))
	if found {
		row := store.NewDecoder(value, signUpCountsVersion)
		counts, err = dailyCounts{row.ReadUint(), row.ReadUint(), row.ReadUint()}, row.Finish()
	}
	return counts.advanceTo(g.clock.Now()), err
}

func putSignUpCounts(tx *store.Tx, counts dailyCounts) {
	tx.Set(store.NewKey(tableSignUpCounts), store.NewEncoder(signUpCountsVersion).PutUint(counts.day).PutUint(counts.today).PutUint(counts.yesterday).Bytes())
}

// diskReading has a time that does not follow the relay's clock.
type diskReading struct {
	freeBytes uint64
	takenAt   time.Time
}

// getFreeDiskBytes reuses a reading for maxDiskReadingAge, because each move asks for the capacity three times.
func (g *Gate) getFreeDiskBytes(limits *Limits) (uint64, error) {
	if last := g.disk.Load(); last != nil && time.Since(last.takenAt) < maxDiskReadingAge {
		return last.freeBytes, nil
	}
	freeBytes, err := limits.GetFreeDiskBytes()
	if err == nil && freeBytes > 2*store.ReservedBytes {
		g.disk.Store(&diskReading{freeBytes, time.Now()})
	}
	return freeBytes, err
}

// computeMachineCapacity returns how many more accounts the connections and the disk can serve. Established
// accounts count by their measured use, so dormant ones cost nothing. Those of today and yesterday have
// not shown their use, and count in full. Each sign-up therefore lowers the result by one.
func (g *Gate) computeMachineCapacity(signUps dailyCounts) uint64 {
	limits := g.limits.Load()
	usableCount := limits.Connections - limits.Connections/connectionReserveDivisor
	busyCount, peakAccountCount := g.connections.measureUse(g.clock.Now())
	if busyCount >= usableCount {
		return 0
	}
	servableCount := uint64(max(usableCount-peakAccountCount, 0)) * uint64(limits.AccountsPerConnection)
	if limits.GetFreeDiskBytes != nil {
		if freeBytes, err := g.getFreeDiskBytes(limits); err == nil {
			servableCount = min(servableCount, (freeBytes-min(freeBytes, store.ReservedBytes))/diskBytesPerAccount)
		}
	}
	return servableCount - min(signUps.today+signUps.yesterday, servableCount)
}
