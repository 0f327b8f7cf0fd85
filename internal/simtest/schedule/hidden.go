package schedule

import (
	"math/rand/v2"
	"time"
)

// hasHiddenMove is true for a quarter of the seeds without automatic moves, in the profiles that lose no data and skip no time.
func hasHiddenMove(seed uint64, profile Profile) bool {
	return (profile == ProfileCalm || profile == ProfileShort) && !hasAutomaticMoves(seed) && rand.New(rand.NewPCG(seed, 0x78)).IntN(4) == 0
}

// addHiddenMove adds a user who retires the locator and later changes the list again. In between, a stranger, a
// blocked user and a contact write to the old address. A second device may fetch that mail before it learns of the move.
func (g *generator) addHiddenMove() {
	hider := &generatedUser{name: "hider", deviceCount: pick(g, 1, 2, 2), relays: []string{g.relays[3]}}
	g.addLine("user hider %s devices=%d %s", hider.relays[0], hider.deviceCount, pick(g, "", "offline", "offline"))
	// None of them moves: a hidden move repeats the updates that the mover gets, which the checker does not exempt.
	writers := []string{"stranger", "blocked", "friend"}
	for _, writer := range writers {
		g.addLine("user %s %s %s\nknows %[1]s hider", writer, pick(g, g.relays...), pick(g, "", "offline"))
	}
	g.addLine("blocks hider blocked\nknows hider friend")
	at, device, relay := g.drawTime()/3, g.pickDevice(hider), g.pickRelayExcept(hider.relays...)
	g.addStep(at, "move %s %s retire_locator %s %s", device, relay, pick(g, "", "no_forward"), pick(g, "", "", "now"))
	hider.relays, g.changes = []string{relay}, append(g.changes, change{at, hider, device, relay})
	for _, writer := range writers {
		g.addStep(at+g.drawDuration(15*time.Minute), "send %s hider", writer)
	}
	at += 15*time.Minute + g.drawDuration(15*time.Minute)
	g.addStep(at, "sync %s", g.pickDevice(hider))
	g.addChange(at+g.drawDuration(5*time.Minute), hider, pick(g, "add", "move"), g.pickRelayExcept(relay, g.relays[3]))
}
