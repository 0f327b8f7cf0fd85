// Package population derives the users of a simulation from a scenario.
//
// Everything about a user (key, addresses, contacts, schedule) is a pure
// function of the scenario and the user's index, and costs time proportional
// to that user's contact count at most. Processes that share nothing but the
// scenario therefore agree on the whole population without storing it.
//
// Users are numbered from 0 and relays from 1. Start with [New].
package population

import (
	"math"
	"sort"
	"sync"
	"time"

	"example.org/vostok/internal/sim/scenario"
)

// Population answers questions about users. It is safe for concurrent use.
type Population struct {
	scenario *scenario.Scenario
	source   source
	graph    graph
	// hubs holds the indexes of the hubs, ascending.
	hubs []int
	// relayBounds[r-1] and relayBounds[r] delimit the positions on relay r.
	relayBounds []int
	// addressShifts[i] is added to a user's index to get the position of the
	// user's address i.
	addressShifts [scenario.MaxAddressCount]int
	// stopTimes maps the domain of each relay that stops permanently to the time.
	stopTimes map[string]time.Duration
	// ageLimits caches getAgeLimit for users with more contacts than fit into
	// an announcement.
	ageLimits sync.Map
}

// New returns the population of a validated scenario. Its time and memory do
// not depend on the number of accounts.
func New(settings *scenario.Scenario) *Population {
	p := &Population{scenario: settings, source: source{settings.Seed}, stopTimes: map[string]time.Duration{}}
	for _, wave := range settings.Waves {
		if wave.StopAt.Duration > 0 {
			p.stopTimes[FormatRelayDomain(wave.Relay)] = wave.StopAt.Duration
		}
	}
	for _, fault := range settings.Faults {
		for _, relay := range fault.Relays {
			if fault.Kind.IsPermanent() {
				p.stopTimes[FormatRelayDomain(relay)] = fault.At.Duration
			}
		}
	}
	p.graph = newGraph(settings.Contacts, settings.Accounts.Count, p.source.newGenerator(purposeGraph, 0, 0))
	p.hubs = computeHubs(settings.Hubs.Count, settings.Accounts.Count)
	p.relayBounds = computeRelayBounds(settings.Relays, settings.Accounts.Count)
	for index := 1; index < len(p.addressShifts); index++ {
		// One shift per fifth of the positions keeps the addresses of a user apart.
		fraction := (float64(index) + p.source.drawUniform(purposeAddressRelay, index, 0)/4) / scenario.MaxAddressCount
		p.addressShifts[index] = int(fraction * float64(settings.Accounts.Count))
	}
	return p
}

func computeRelayBounds(relays scenario.Relays, accountCount int) []int {
	weights := make([]float64, relays.Count)
	ranked := weights
	if relays.FirstShare > 0 {
		weights[0], ranked = relays.FirstShare, weights[1:]
	}
	var total float64
	for index := range ranked {
		ranked[index] = math.Pow(float64(index+1), -relays.ZipfExponent)
		total += ranked[index]
	}
	for index := range ranked {
		ranked[index] *= (1 - relays.FirstShare) / total
	}
	bounds := make([]int, relays.Count+1)
	var cumulative float64
	for index, weight := range weights {
		cumulative += weight
		bounds[index+1] = int(math.Round(cumulative * float64(accountCount)))
	}
	return bounds
}

// GetScenario returns the scenario. The caller must not modify it.
func (p *Population) GetScenario() *scenario.Scenario { return p.scenario }

// GetUserCount returns the number of users.
func (p *Population) GetUserCount() int { return p.scenario.Accounts.Count }

// IsOnline reports whether the user is online for the whole run.
func (p *Population) IsOnline(user int) bool {
	return p.source.drawUniform(purposeOnline, user, 0) < p.scenario.Accounts.OnlineShare || p.scenario.Hubs.Online && p.isHub(user)
}

// IsAuditedByClient reports whether the user returns with a real client after the run.
func (p *Population) IsAuditedByClient(user int) bool {
	return p.source.drawUniform(purposeAudit, user, 0) < p.scenario.Audit.ApplyShare
}

// IsStopped reports whether the relay at domain is gone at the end of the run.
func (p *Population) IsStopped(domain string) bool {
	_, stops := p.stopTimes[domain]
	return stops
}

// HasStopped reports whether the relay at domain is due to be gone when elapsed has passed.
func (p *Population) HasStopped(domain string, elapsed time.Duration) bool {
	stopTime, stops := p.stopTimes[domain]
	return stops && stopTime <= elapsed
}

// findRelay returns the relay that holds a position.
func (p *Population) findRelay(position int) int {
	return sort.SearchInts(p.relayBounds, position+1)
}
