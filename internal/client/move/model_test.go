package move_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
	"example.org/vostok/internal/testshard"
)

var (
	modelRunCount  = flag.Uint64("model.runs", 6, "number of generated bursts per class of faults")
	modelFirstSeed = flag.Uint64("model.seed", 1, "seed of the first burst")
)

var changeCrashPoints = []string{
	"client.move.after-sign-up", "client.record.after-exchange", "client.move.after-publish", "client.move.after-save",
	"client.announce.before-upload", "client.announce.after-upload", "client.drain.before-request", "client.drain.after-request",
}

// burstSettings select the faults of a generated burst.
type burstSettings struct {
	relayCount int
	// hasCrashes crashes half of the changes, for at most 10 seconds.
	hasCrashes bool
	// hasResets resets connections during the changes, which loses requests and replies.
	hasResets bool
	// hasHiddenMoves gives half of the moves the option no_forward.
	hasHiddenMoves bool
	// clockError is added to, or subtracted from, the clocks of some devices.
	clockError time.Duration
	// hasLateReturn keeps the devices off until the uploads have expired.
	hasLateReturn bool
}

// generateBurst returns a schedule with up to three changes on up to four devices within
// 10 minutes. Half of the changes overlap the previous one.
func generateBurst(settings burstSettings, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Truncate(time.Millisecond)
	}
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	addLine("settings seed=%d", seed)
	for index := range settings.relayCount {
		addLine("relay r%d", index)
	}
	deviceCount := 1 + random.IntN(4)
	addLine("user alice r0 devices=%d offline\nuser bob r1 offline\nuser carol r0 offline\ncontacts alice bob carol", deviceCount)
	for device := range deviceCount {
		if sign := random.IntN(3) - 1; settings.clockError != 0 && sign != 0 {
			addLine("0s wrong_clock alice.%d %v", device, time.Duration(sign*int(settings.clockError)))
		}
		if random.IntN(2) == 0 && !settings.hasLateReturn {
			addLine("1s online alice.%d", device)
		}
	}
	at := time.Minute
	for index := range 1 + random.IntN(3) {
		if at += drawDuration(time.Second); index > 0 && random.IntN(2) == 0 {
			at = max(at, time.Minute+min(drawDuration(12*time.Minute), 9*time.Minute+30*time.Second))
		}
		device, action, option := random.IntN(deviceCount), []string{"add", "move", "move"}[random.IntN(3)], ""
		if settings.hasHiddenMoves && action == "move" && random.IntN(2) == 0 {
			option = " no_forward"
		}
		if settings.hasCrashes && random.IntN(2) == 0 {
			addLine("%v crash alice.%d %s for=%v", at-time.Millisecond, device, changeCrashPoints[random.IntN(len(changeCrashPoints))], time.Second+drawDuration(9*time.Second))
		}
		addLine("%v %s alice.%d r%d%s", at, action, device, random.IntN(settings.relayCount), option)
		for count := 0; settings.hasResets && count < 3; count++ {
			addLine("%v reset alice.%d", at+drawDuration(3*time.Second), device)
		}
	}
	if settings.hasLateReturn {
		addLine("2h jump 31d\n+1h kill r%d for=2m\n+0s kill r%d for=2m\n+1s sync alice.%d", random.IntN(settings.relayCount), random.IntN(settings.relayCount), random.IntN(deviceCount))
	}
	return text.String()
}

// No fault of a device or of its connections exempts a second set, a repeat or a late update.
func TestGeneratedBurstsCostOneSet(t *testing.T) {
	for name, settings := range map[string]burstSettings{
		"crashes":               {relayCount: 6, hasCrashes: true},
		"lost requests":         {relayCount: 6, hasCrashes: true, hasResets: true},
		"wrong clocks":          {relayCount: 6, hasCrashes: true, clockError: 72 * time.Hour},
		"hidden moves":          {relayCount: 3, hasCrashes: true, hasHiddenMoves: true},
		"two relays":            {relayCount: 2, hasCrashes: true, hasHiddenMoves: true},
		"late return":           {relayCount: 4, hasLateReturn: true},
		"late return, no lease": {relayCount: 2, hasLateReturn: true},
	} {
		for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelRunCount; seed++ {
			testshard.RunSubtest(t, fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				schedule := generateBurst(settings, seed)
				t.Log("schedule:\n" + schedule)
				requireNoExemption(t, simtest.RunText(t, schedule, simtest.Options{}))
			})
		}
	}
}

func TestFourDevicesThreeChangesAndACrashAtEachPointCostOneSet(t *testing.T) {
	const schedule = network + "user alice old devices=4 offline\ncontacts alice bob carol\n0s online alice.3\n" +
		"1m move alice.0 new\n2m send bob alice\n3m send alice.1 bob\n5m move alice.1 second\n10m move alice.2 spare\n"
	const contactCount = 2
	otherPoints := []string{
		"client.announce.before-amend", "client.announce.after-amend", "client.send.after-queue", "client.send.after-submit",
		"client.fetch.before-store", "client.fetch.after-store", "client.fetch.after-acknowledge",
	}
	for _, point := range slices.Concat(changeCrashPoints, otherPoints) {
		testshard.RunSubtest(t, point, func(t *testing.T) {
			var events bytes.Buffer
			for device := range 4 {
				result := runStrictly(t, schedule+fmt.Sprintf("30s crash alice.%d %s for=10s", device, point), simtest.Options{Output: &events})
				if result.Summary != nil && result.Summary.Promises.NoRepeats.Checked != contactCount {
					t.Errorf("a crash of alice.%d costs %d updates, expected %d", device, result.Summary.Promises.NoRepeats.Checked, contactCount)
				}
			}
			if !strings.Contains(events.String(), "crashes at "+point) {
				t.Error("no device has crashed")
			}
		})
	}
}
