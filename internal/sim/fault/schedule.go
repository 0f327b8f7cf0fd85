package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/sim/scenario"
)

// instance is one fault on one target.
type instance struct {
	scenario.Fault
	// entryIndex is the index of Fault in the scenario.
	entryIndex int
	failure    scenario.Failure
	start      time.Duration
	// relay is 0 unless the target is a relay node.
	relay int
	// choice picks the client process or the node; random makes all other choices.
	choice int
	random *rand.Rand
}

// drawSchedule gives each entry of the scenario a random stream of its own, so
// that editing one entry leaves the others' faults as they are.
func drawSchedule(settings *scenario.Scenario) []instance {
	var schedule []instance
	for index, fault := range settings.Faults {
		random := rand.New(rand.NewPCG(settings.Seed, uint64(index)))
		for range fault.Count {
			start := fault.At.Duration + time.Duration(random.Int64N(int64(fault.Spread.Duration)+1))
			firstChoice := random.IntN(1 << 30)
			for offset, relay := range drawRelays(settings, fault, random) {
				schedule = append(schedule, instance{
					Fault: fault, entryIndex: index, failure: fault.Kind.GetFailure(), start: start, relay: relay,
					choice: firstChoice + offset, random: rand.New(rand.NewPCG(random.Uint64(), 0)),
				})
				if last := schedule[len(schedule)-1]; fault.From > 0 {
					// Each side holds back the connections that it opens.
					last.relay, last.From = fault.From, relay
					schedule = append(schedule, last)
				}
			}
		}
	}
	return schedule
}

// drawRelays returns one entry for each target; it is 0 for other targets than relays.
func drawRelays(settings *scenario.Scenario, fault scenario.Fault, random *rand.Rand) []int {
	switch {
	case fault.Kind.IsPermanent():
		return fault.Relays
	case fault.Region > 0:
		return []int{fault.Region} // The first relay of the region stands for all.
	case fault.Kind.TargetsClient():
		return make([]int, fault.Targets)
	case !fault.Kind.TargetsRelay():
		return []int{0}
	}
	candidates := slices.Clone(fault.Relays)
	for relay := 1; len(fault.Relays) == 0 && relay <= settings.Relays.Count; relay++ {
		_, isRemoved := settings.FindRemoval(relay)
		isStopped := slices.ContainsFunc(settings.Waves, func(wave scenario.Wave) bool { return wave.Relay == relay && wave.StopAt.Duration > 0 })
		if !isRemoved && !isStopped {
			candidates = append(candidates, relay)
		}
	}
	random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	return candidates[:min(len(candidates), fault.Targets)]
}

func (i instance) needsLink() bool {
	return i.Region == 0 && slices.Contains([]scenario.Failure{
		scenario.Partition, scenario.OneWayPartition, scenario.LostReplies, scenario.Latency, scenario.GoneSilent,
	}, i.failure)
}
