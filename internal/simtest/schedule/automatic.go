package schedule

import (
	"math/rand/v2"
	"time"
)

// automaticJumpTime is after the faults of the manual changes, and before the other calendar jumps.
const automaticJumpTime = 150 * time.Minute

// hasAutomaticMoves is true for a quarter of the seeds.
func hasAutomaticMoves(seed uint64) bool { return rand.New(rand.NewPCG(seed, 0x77)).IntN(4) == 0 }

// addAutomaticMoves closes or destroys a relay, and leaves most of its users to their devices.
func (g *generator) addAutomaticMoves(seed uint64) {
	relay, start := pick(g, g.users...).relays[0], activeDuration
	target := g.pickRelayExcept(relay)
	// Faults and messages cluster around the time that getMoveTime returns for a user.
	getMoveTime := func() time.Duration { return automaticJumpTime + 3*time.Second }
	switch kind := g.IntN(2); {
	case g.profile == ProfileLoss && g.IntN(4) > 0:
		g.addLine("settings auto_move partners")
		start = g.drawTime()
		g.addStep(start, "destroy %s %s", relay, pick(g, "", "silent", "no_dns"))
		g.addStep(automaticJumpTime, "jump 4d")
	case kind == 0:
		// The jump makes the move due on all devices at once.
		g.addLine("settings auto_move %s", pick(g, "", "partners"))
		g.addStep(start, "notice %s in=40d suggest=%s", relay, target)
		g.addStep(automaticJumpTime, "jump 49h")
	default:
		// A device that returns in the final phase may move up to an hour after the date.
		g.addLine("settings auto_move final_phase=2h %s", pick(g, "", "partners"))
		g.addStep(start, "notice %s in=2h suggest=%s", relay, target)
		g.addStep(start+2*time.Hour, "close %s %s", relay, pick(g, "", "no_dns"))
		getMoveTime = func() time.Duration { return start + 5*time.Minute + g.drawTime() }
	}
	if seed%3 == 0 {
		g.addLine("settings second_address")
	}
	g.evacuate(relay, start, 0.2)
	for _, user := range g.users {
		if user.relays[len(user.relays)-1] != relay && user.relays[0] != relay {
			continue
		}
		at := getMoveTime()
		g.changes = append(g.changes, change{at, user, g.pickDevice(user), target})
		// Devices that return together compete for the move.
		for index := range user.deviceCount {
			if g.IntN(2) == 0 {
				g.addStep(at+pick(g, 0, 0, g.drawDuration(time.Minute)), "sync %s.%d %s", user.name, index, pick(g, "", "stay=2m"))
			}
		}
	}
}
