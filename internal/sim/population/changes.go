package population

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/sim/scenario"
)

// destinationAttempts limits the random draws for a destination before the
// relays are scanned in order.
const destinationAttempts = 64

// Change is one scheduled change of a user's relay list.
type Change struct {
	// At is the simulated time since the start of the run.
	At     time.Duration
	Action scenario.Action
	// Relay is the relay of the added address, or of the removed one.
	Relay int
	// Device is the device that makes the change.
	Device int
	// Now releases the announcement at once.
	Now bool
	// OnlineBefore and StayOnline are how long an offline user's device runs before and after the change.
	OnlineBefore, StayOnline time.Duration
	// Relays are the relays of the list after the change, oldest first, if the
	// device knows of every earlier change.
	Relays []int
}

// IsMover reports whether the user has at least one change.
func (p *Population) IsMover(user int) bool { return len(p.ListChanges(user)) > 0 }

// IsEverOnline reports whether the user is online throughout, or after a change.
func (p *Population) IsEverOnline(user int) bool {
	return p.IsOnline(user) || slices.ContainsFunc(p.ListChanges(user), func(change Change) bool { return change.StayOnline > 0 })
}

// staysOnline reports whether the user is online throughout, or in movers.online_share.
func (p *Population) staysOnline(user int) bool {
	return p.source.drawUniform(purposeMoverOnline, user, 0) < p.scenario.Movers.OnlineShare || p.IsOnline(user)
}

// IsReachable reports whether the user ends the run with an address on a
// running relay.
func (p *Population) IsReachable(user int) bool {
	if len(p.stopTimes) == 0 {
		return true
	}
	relays := p.appendInitialRelays(nil, user)
	if changes := p.ListChanges(user); len(changes) > 0 {
		relays = changes[len(changes)-1].Relays
	}
	return slices.ContainsFunc(relays, func(relay int) bool { return !p.IsStopped(FormatRelayDomain(relay)) })
}

// HasUsedStoppedRelay reports whether the user ever has an address on a relay
// that is gone at the end of the run.
func (p *Population) HasUsedStoppedRelay(user int) bool {
	return slices.ContainsFunc(p.ListUsedDomains(user), p.IsStopped)
}

// ListUsedDomains returns the relays on which the user ever has an address.
func (p *Population) ListUsedDomains(user int) (domains []string) {
	for _, relay := range p.appendInitialRelays(nil, user) {
		domains = append(domains, FormatRelayDomain(relay))
	}
	for _, change := range p.ListChanges(user) {
		domains = append(domains, FormatRelayDomain(change.Relay))
	}
	return domains
}

// ListChanges returns the user's changes in order of time.
func (p *Population) ListChanges(user int) []Change {
	var changes []Change
	var device int
	var storage [scenario.MaxAddressCount]int
	relays := p.appendInitialRelays(storage[:0], user)
	for waveIndex := range p.scenario.Waves {
		wave := &p.scenario.Waves[waveIndex]
		if !slices.Contains(relays, wave.Relay) {
			continue
		}
		if wave.Automatic != nil {
			return p.listAutomaticChanges(user, wave, relays)
		}
		random := p.source.newGenerator(purposeWave, user, waveIndex)
		if random.Float64() >= wave.Share {
			continue
		}
		arrival := wave.Start.Duration + time.Duration(getArrivalQuantile(wave.Curve, random.Float64())*float64(wave.Duration.Duration))
		if len(changes) > 0 {
			arrival = max(arrival, changes[len(changes)-1].At)
		}
		for _, step := range pickBurst(wave.Bursts, random).Steps {
			change, possible := p.planChange(wave, step.Action, relays, random)
			if !possible {
				continue
			}
			device = p.pickDevice(user, step.Device, device, random)
			change.Device = device
			change.At, change.Now = arrival+step.At.Duration, step.Now
			if p.staysOnline(user) {
				change.OnlineBefore, change.StayOnline = min(wave.OnlineBefore.Duration, change.At), wave.StayOnline.Duration
			}
			changes, relays = append(changes, change), change.Relays
		}
	}
	return changes
}

// getArrivalQuantile maps a probability to a fraction of the wave's duration.
func getArrivalQuantile(curve scenario.Curve, probability float64) float64 {
	mode := 1.0
	switch curve {
	case scenario.CurveUniform:
		return probability
	case scenario.CurvePeak:
		mode = 1.0 / 3
	}
	if probability < mode {
		return math.Sqrt(probability * mode)
	}
	return 1 - math.Sqrt((1-probability)*(1-mode))
}

func pickBurst(bursts []scenario.Burst, random *rand.Rand) scenario.Burst {
	weights := make([]float64, len(bursts))
	for index, burst := range bursts {
		weights[index] = burst.Weight
	}
	return bursts[pickWeighted(weights, random.Float64())]
}

// planChange applies action to relays. It reports false if the result would
// be empty or too long, or if no other relay exists.
func (p *Population) planChange(wave *scenario.Wave, action scenario.Action, relays []int, random *rand.Rand) (Change, bool) {
	change := Change{Action: action}
	if action == scenario.ActionRemove {
		index := max(slices.Index(relays, wave.Relay), 0)
		change.Relay, change.Relays = relays[index], slices.Concat(relays[:index], relays[index+1:])
		return change, len(change.Relays) > 0
	}
	if action == scenario.ActionReturn {
		return Change{Action: scenario.ActionMove, Relay: wave.Relay, Relays: []int{wave.Relay}}, !slices.Equal(relays, []int{wave.Relay})
	}
	destination, found := p.pickDestination(wave, relays, random)
	change.Relay, change.Relays = destination, []int{destination}
	if action == scenario.ActionAdd {
		change.Relays = slices.Concat(relays, change.Relays)
	}
	return change, found && len(change.Relays) <= scenario.MaxAddressCount
}

func (p *Population) pickDestination(wave *scenario.Wave, relays []int, random *rand.Rand) (relay int, found bool) {
	isAllowed := func(relay int) bool {
		stopTime, stops := p.stopTimes[FormatRelayDomain(relay)]
		return relay != wave.Relay && !slices.Contains(relays, relay) && (!stops || stopTime > wave.GetEnd())
	}
	prefersPopular := random.Float64() < wave.PopularShare
	for range destinationAttempts {
		if prefersPopular {
			relay = wave.PopularRelays[random.IntN(len(wave.PopularRelays))]
		} else {
			relay = p.findRelay(random.IntN(p.GetUserCount()))
		}
		if isAllowed(relay) && slices.Contains(wave.PopularRelays, relay) == prefersPopular {
			return relay, true
		}
	}
	for relay := 1; relay <= p.scenario.Relays.Count; relay++ {
		if isAllowed(relay) {
			return relay, true
		}
	}
	return 0, false
}
