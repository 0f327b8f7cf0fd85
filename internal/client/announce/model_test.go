package announce

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/parallel"
	"example.org/vostok/internal/relay/outbox"
)

var (
	modelRuns = flag.Int("model.runs", 1000, "number of interleavings per class of faults")
	modelSeed = flag.Uint64("model.seed", 1, "seed of the first interleaving")
)

const (
	burstWindow = 10 * time.Minute
	// faultWindow is the time during which faults start.
	faultWindow = 30 * time.Minute
	modelEnd    = 5 * time.Hour
)

// modelSettings select the faults of a run.
type modelSettings struct {
	// deviceCount and changeCount are drawn if 0.
	deviceCount, changeCount int
	// crashRate is per commit, and lossRate per request.
	crashRate, lossRate float64
	// crashAtStep, if positive, crashes whichever device reaches that step.
	crashAtStep              int
	minDowntime, maxDowntime time.Duration
	// leaveRate is the probability that a device that sees the state queued
	// goes offline, for absence.
	leaveRate float64
	absence   time.Duration
	// maxOutages and maxPartitions are upper bounds of drawn numbers.
	maxOutages, maxPartitions int
	hasStandby                bool
	// hangTime is how long a request to an unreachable relay runs before it fails,
	// unless the fault ends first.
	hangTime time.Duration
	// clockError is added to, or subtracted from, the time that some devices use
	// for everything but the date of a change.
	clockError time.Duration

	// The fields below are drawn.
	hasDeadContact bool
	emptiedRelay   string
}

func newWorld(settings modelSettings, seed uint64, trace *strings.Builder) *world {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	w := &world{settings: settings, source: rand.NewChaCha8(key), contents: map[contentKey]*account.State{}, trace: trace}
	w.random = rand.New(w.source)
	w.settings.hasDeadContact = w.random.IntN(2) == 0
	w.history = modelHistory{
		knownAt: map[deviceChange]time.Duration{}, unanswered: map[deviceAnnouncement]int{}, standbys: map[api.ID]*modelRelay{},
	}
	// Relay 0 has the first address, 1 to 3 get new ones, and the rest keep records.
	for index := range modelRelayCount {
		w.relays = append(w.relays, &modelRelay{
			world: w, domain: fmt.Sprintf("r%d.test", index), announcements: map[api.ID]outbox.State{}, receipts: map[address.Address][]string{},
		})
	}
	w.truth, _ = account.New([]api.Credentials{{Address: "first@r0.test"}}, []string{"r4.test", "r5.test", "r6.test"}, modelStart.Add(-time.Hour))
	if settings.deviceCount == 0 {
		settings.deviceCount = 1 + w.random.IntN(4)
	}
	for index := range settings.deviceCount {
		w.truth.PutDevice(account.Device{ID: api.ID(fmt.Sprintf("device-%d", index))})
	}
	for index := range settings.deviceCount {
		device := &modelDevice{
			world: w, index: index, account: Account{State: w.truth.Clone()}, recipientsDigest: []byte{byte(w.random.IntN(2))},
			clockError: w.drawDuration(time.Minute) - 30*time.Second, partitions: map[*modelRelay]interval{},
		}
		if settings.clockError != 0 {
			device.uncorrectedError = time.Duration(w.random.IntN(3)-1) * settings.clockError
		}
		w.devices = append(w.devices, device)
		w.schedule(0, device.start)
	}
	w.scheduleChanges()
	w.scheduleFaults()
	return w
}

// scheduleChanges draws one burst. Half of its changes share an instant with the
// previous one.
func (w *world) scheduleChanges() {
	const first = time.Minute
	changeCount := w.settings.changeCount
	if changeCount == 0 {
		changeCount = 1 + w.random.IntN(3)
	}
	at := first
	for index := range changeCount {
		if index > 0 && w.random.IntN(2) == 0 {
			at = first + min(w.drawDuration(burstWindow*5/4), burstWindow)
		}
		w.schedule(at, w.devices[w.random.IntN(len(w.devices))].requestChange)
	}
}

func (w *world) drawFaultInterval() interval {
	start := w.drawDuration(faultWindow)
	if w.random.IntN(4) == 0 {
		start = time.Minute + w.drawDuration(3*time.Second) // During the first upload.
	}
	limits := []time.Duration{10 * time.Second, 5 * time.Minute, 40 * time.Minute}
	return interval{start, start + w.drawDuration(limits[w.random.IntN(len(limits))])}
}

// scheduleFaults lets at most one relay go for good and one lose its disk.
func (w *world) scheduleFaults() {
	for order, index := range w.random.Perm(len(w.relays))[:w.random.IntN(w.settings.maxOutages+1)] {
		relay, outage, isSevere := w.relays[index], w.drawFaultInterval(), w.random.IntN(3) == 0
		if isSevere && order == 0 {
			outage.end = never
		}
		if isSevere && order == 1 {
			w.settings.emptiedRelay = relay.domain
		}
		relay.scheduleOutage(outage, relay.domain == w.settings.emptiedRelay)
	}
	for range w.random.IntN(w.settings.maxPartitions + 1) {
		device, partition, share := w.devices[w.random.IntN(len(w.devices))], w.drawFaultInterval(), w.random.Float64()
		w.scheduleReconnect(partition.end)
		for _, relay := range w.relays {
			if _, isSet := device.partitions[relay]; !isSet && w.random.Float64() < share {
				w.logf("device %d will not reach %s from %v to %v", device.index, relay.domain, partition.start, partition.end)
				device.partitions[relay] = partition
			}
		}
	}
}

// runModel returns the cause of each set after the first, or an error if a
// promise is broken.
func runModel(settings modelSettings, seed uint64, trace *strings.Builder) (w *world, causes []string, err error) {
	w = newWorld(settings, seed, trace)
	w.runUntil(modelEnd)
	if w.history.failure != "" {
		return w, nil, fmt.Errorf("%s", w.history.failure)
	}
	if len(w.truth.Changes) == 1 {
		return w, nil, nil
	}
	if err := w.checkReach(); err != nil {
		return w, nil, err
	}
	for index := 1; index < len(w.history.sets); index++ {
		cause := w.findCause(index)
		if cause == "" {
			return w, nil, fmt.Errorf("set %d was released without a permitted cause", index+1)
		}
		causes = append(causes, cause)
	}
	for _, device := range w.devices {
		if stage, _ := FindCarrier(device.account.State); stage != StageServed || !hasChanges(device.account.State, w.truth) {
			return w, nil, fmt.Errorf("device %d ends in stage %s at version %d, expected served at %d",
				device.index, stage, device.account.State.Version(), w.truth.Version())
		}
	}
	return w, causes, nil
}

// exploreModel runs *modelRuns seeds, and returns how often each outcome occurred.
// It reports the trace of the lowest seed that fails.
func exploreModel(t *testing.T, settings modelSettings, permittedCauses ...string) map[string]int {
	var mutex sync.Mutex
	counts := make(map[string]int)
	var failedSeeds []uint64
	parallel.ForEach(*modelRuns, func(index int) {
		seed := *modelSeed + uint64(index)
		w, causes, err := runModel(settings, seed, nil)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil || slices.ContainsFunc(causes, func(cause string) bool { return !slices.Contains(permittedCauses, cause) }) {
			failedSeeds = append(failedSeeds, seed)
		}
		for _, cause := range causes {
			counts["second set: "+cause]++
		}
		counts["crashes"] += w.history.crashCount
		counts["uploads"] += w.history.uploadCount
		counts["record rounds"] += w.history.recordRoundCount
		if at, found := w.findReachTime(); found && at > w.history.lastSavedAt+reachDeadline {
			counts["reach later than 30 minutes after the save"]++
			if w.isOutboxGone() {
				counts["reach later than 30 minutes after the save: outbox gone for good"]++
			}
			if w.isOutboxGone() && w.hasLiveAddress() {
				counts["reach later than 30 minutes after the save: outbox gone for good, list has a live address"]++
			}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
	if len(failedSeeds) > 0 {
		var trace strings.Builder
		_, causes, err := runModel(settings, slices.Min(failedSeeds), &trace)
		t.Errorf("%d of %d seeds fail, among them %v; -model.seed=%d: error %v, causes %q\n%s",
			len(failedSeeds), *modelRuns, failedSeeds[:min(len(failedSeeds), 10)], slices.Min(failedSeeds), err, causes, &trace)
	}
	return counts
}

func TestModelCrashesCostNoSecondSet(t *testing.T) {
	exploreModel(t, modelSettings{crashRate: 0.03, maxDowntime: 10 * time.Second, leaveRate: 0.5, absence: time.Hour})
}

func TestModelLongCrashesCostASecondSetOnlyForALateChange(t *testing.T) {
	exploreModel(t, modelSettings{crashRate: 0.03, minDowntime: 20 * time.Minute, maxDowntime: time.Hour, leaveRate: 0.8, absence: time.Hour}, causeLateChange)
}

func TestModelLostRequestsAndReplies(t *testing.T) {
	exploreModel(t, modelSettings{crashRate: 0.02, lossRate: 0.1, maxDowntime: 10 * time.Second, leaveRate: 0.5, absence: time.Hour},
		causeCutOff, causeNoSharedRelay, causeLateChange)
}

var allFaults = modelSettings{
	crashRate: 0.02, lossRate: 0.02, maxDowntime: 15 * time.Minute, leaveRate: 0.5, absence: time.Hour, maxOutages: 4, maxPartitions: 3,
}

func TestModelAllFaults(t *testing.T) {
	counts := exploreModel(t, allFaults, causeCutOff, causeNoSharedRelay, causeLateChange)
	if *modelRuns >= 1000 && counts["second set: "+causeCutOff] == 0 {
		t.Error("no outbox relay was ever cut off, so the faults have no effect")
	}
}

// In a scaled simulation, a real-time timeout lasts minutes of protocol time.
func TestModelHangingRelays(t *testing.T) {
	settings := allFaults
	settings.hangTime = 3 * time.Minute
	exploreModel(t, settings, causeCutOff, causeNoSharedRelay, causeLateChange)
}

func TestModelWrongClocksCostNoSecondSet(t *testing.T) {
	exploreModel(t, modelSettings{crashRate: 0.03, maxDowntime: 10 * time.Second, leaveRate: 0.5, absence: time.Hour, clockError: 72 * time.Hour})
}

func TestModelStandby(t *testing.T) {
	settings := modelSettings{leaveRate: 1, absence: time.Hour, maxOutages: 4}
	for _, settings.hasStandby = range []bool{false, true} {
		t.Logf("standby copy: %t", settings.hasStandby)
		exploreModel(t, settings, causeCutOff, causeNoSharedRelay, causeLateChange, causeStandby)
	}
}

func TestBudgetFourDevicesThreeChangesAndACrashAtEachPoint(t *testing.T) {
	for seed := range uint64(max(*modelRuns/200, 1)) {
		settings := modelSettings{deviceCount: 4, changeCount: 3, maxDowntime: 10 * time.Second}
		faultless, _, _ := runModel(settings, *modelSeed+seed, nil)
		parallel.ForEach(faultless.stepCount, func(index int) {
			crashing := settings
			crashing.crashAtStep = index + 1
			w, _, err := runModel(crashing, *modelSeed+seed, nil)
			if err != nil || w.history.crashCount != 1 || len(w.history.sets) != 1 || len(w.history.sets[0].content.Changes) != 4 {
				t.Errorf("seed %d, crash at step %d: %d sets, error %v; expected one set with all three changes",
					*modelSeed+seed, index+1, len(w.history.sets), err)
			}
		})
	}
}
