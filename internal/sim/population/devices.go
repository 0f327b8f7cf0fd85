package population

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/sim/scenario"
)

// GetDeviceCount returns the number of the user's devices. They are numbered from 0.
func (p *Population) GetDeviceCount(user int) int {
	return 1 + pickWeighted(p.scenario.Accounts.DeviceWeights, p.source.drawUniform(purposeDeviceCount, user, 0))
}

// GetReturnTime returns when device 0 of an offline user fetches its mail once,
// and false if it never does before the audit.
func (p *Population) GetReturnTime(user int) (time.Duration, bool) {
	returns := p.scenario.Returns
	if !p.staysOnline(user) {
		if changes := p.ListChanges(user); len(changes) > 0 {
			returns = p.scenario.Movers.Returns
			returns.Start.Duration += changes[len(changes)-1].At
		}
	}
	if p.source.drawUniform(purposeReturn, user, 0) >= returns.Share || p.IsOnline(user) || p.IsLate(user) {
		return 0, false
	}
	return returns.Start.Duration + time.Duration(p.source.drawUniform(purposeReturn, user, 1)*float64(returns.Duration.Duration)), true
}

// IsActive reports whether the device runs before the audit.
func (p *Population) IsActive(user, device int) bool {
	if p.IsOnline(user) {
		return true
	}
	_, returns := p.GetReturnTime(user)
	return returns && device == 0 ||
		slices.ContainsFunc(p.ListChanges(user), func(change Change) bool { return change.Device == device }) ||
		slices.ContainsFunc(p.ListSentMessages(user), func(message Message) bool { return message.Device == device })
}

// pickDevice returns the device of a step, given that of the user's previous step.
func (p *Population) pickDevice(user int, choice scenario.DeviceChoice, previous int, random *rand.Rand) int {
	switch choice {
	case scenario.DeviceNext:
		return (previous + 1) % p.GetDeviceCount(user)
	case scenario.DeviceRandom:
		return random.IntN(p.GetDeviceCount(user))
	}
	return previous
}
