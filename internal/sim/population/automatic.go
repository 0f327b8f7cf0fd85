package population

import (
	"slices"
	"time"

	"example.org/vostok/internal/sim/scenario"
)

// AnyRelay stands in Change.Relays for the relay that the client selects.
const AnyRelay = 0

// IsLate reports whether the user stays offline until the late_start of an automatic wave.
func (p *Population) IsLate(user int) bool {
	wave := p.scenario.FindAutomaticWave()
	return wave != nil && !p.IsOnline(user) && p.source.drawUniform(purposeReturn, user, 2)*(1-p.scenario.Accounts.OnlineShare) < wave.Automatic.LateShare
}

// listAutomaticChanges returns one entry for each device of a user in wave, at the time by which
// the client must have moved. relays are the user's initial ones.
func (p *Population) listAutomaticChanges(user int, wave *scenario.Wave, relays []int) (changes []Change) {
	start := wave.Automatic.ReturnStart
	if p.IsLate(user) {
		start = wave.Automatic.LateStart
	}
	at := start.Duration + time.Duration(p.source.drawUniform(purposeReturn, user, 3)*float64(wave.Automatic.ReturnDuration.Duration))
	relays = append(slices.DeleteFunc(slices.Clone(relays), func(relay int) bool { return relay == wave.Relay }), AnyRelay)
	for device := range p.GetDeviceCount(user) {
		changes = append(changes, Change{At: at, Action: scenario.ActionAutomatic, Relay: wave.Relay, Device: device, Relays: relays})
	}
	return changes
}
