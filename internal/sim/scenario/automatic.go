package scenario

import (
	"fmt"
	"time"
)

// ActionAutomatic is no step of a burst. The client of a user in an automatic wave replaces
// the address on the wave's relay by itself, and the simulator only records the result.
const ActionAutomatic Action = "automatic"

// Automatic makes a wave one in which no user does anything. Wave.Duration then replaces
// the period over which the clients spread their moves.
type Automatic struct {
	// Within ReturnDuration after ReturnStart, all devices of each offline user sync once, at the same
	// time. Those users must have moved afterwards, and online users by the same time.
	ReturnStart    Duration `toml:"return_start"`
	ReturnDuration Duration `toml:"return_duration"`
	// LateShare of all users stay offline until LateStart, which replaces ReturnStart for them.
	LateShare float64  `toml:"late_share"`
	LateStart Duration `toml:"late_start"`
	// Capacities has the number of further accounts that each of Wave.PopularRelays accepts.
	Capacities []int `toml:"capacities"`
}

func (a *Automatic) getEnd() time.Duration {
	return max(a.ReturnStart.Duration, a.LateStart.Duration) + a.ReturnDuration.Duration
}

// FindAutomaticWave returns the wave that has Automatic, or nil.
func (s *Scenario) FindAutomaticWave() *Wave {
	if len(s.Waves) == 1 && s.Waves[0].Automatic != nil {
		return &s.Waves[0]
	}
	return nil
}

// SkipCalendarJumps returns the end of the calendar jump that skips at, and otherwise at.
func (s *Scenario) SkipCalendarJumps(at time.Duration) time.Duration {
	for _, fault := range s.Faults {
		if end := fault.At.Duration + fault.Offset.Duration; fault.Kind.GetFailure() == CalendarJump && fault.At.Duration <= at && at < end {
			return s.SkipCalendarJumps(end)
		}
	}
	return at
}

func (s *Scenario) validateAutomatic(v *validator, wave Wave, waveKey string) {
	automatic, key := wave.Automatic, waveKey+".automatic"
	if automatic == nil {
		return
	}
	v.require(len(s.Waves) == 1, "%s is set, but the scenario has %d waves, expected 1", key, len(s.Waves))
	v.require(wave.Share == 1 && wave.StayOnline.Duration == 0, "%s is set, so %s.share and %[2]s.stay_online must not be", key, waveKey)
	requireRange(v, key+".return_start", automatic.ReturnStart.Duration, wave.Start.Duration+wave.Duration.Duration, maxDuration)
	v.requireDuration(key+".return_duration", automatic.ReturnDuration)
	v.requireDuration(key+".late_start", automatic.LateStart)
	requireRange(v, key+".late_share", automatic.LateShare, 0, 1-s.Accounts.OnlineShare)
	v.require(automatic.LateShare == 0 || automatic.LateStart.Duration > automatic.ReturnStart.Duration,
		"%s.late_share is set, but %[1]s.late_start is not after %[1]s.return_start", key)
	v.require(len(automatic.Capacities) == 0 || len(automatic.Capacities) == len(wave.PopularRelays),
		"%s.capacities has %d entries, expected one for each of the %d popular_relays", key, len(automatic.Capacities), len(wave.PopularRelays))
	for index, capacity := range automatic.Capacities {
		requireRange(v, fmt.Sprintf("%s.capacities[%d]", key, index), capacity, 1, maxAccountCount)
	}
}
