package holder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/timing"
)

// The model runs the real decisions of several holders against record relays in memory.
// It interleaves them request by request, and loses requests and replies.

const (
	modelRecipientCount = 4
	modelHold           = 12 * time.Minute
)

var (
	modelRelays = []string{"a.test", "b.test", "c.test"}
	modelTimers = newTimers(clock.System())
	// modelStart is the time of the first change.
	modelStart  = time.Unix(1_800_000_000, 0)
	modelSigner = record.NewSigner([32]byte{1})
)

type model struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	holders []*modelHolder
	records map[string]map[record.Key]record.Record
	// lossRate is the probability of losing a request, and again of losing its reply.
	lossRate float64
	// deadRelays answer nothing, and while isDestinationDown no recipient is ready.
	deadRelays        []string
	isDestinationDown bool
	// received has the versions that each recipient has got.
	received map[release.Tag][]uint32
}

type modelHolder struct {
	upload *upload
	memory memory
	// round is nil between rounds. Otherwise step counts its exchanges, and results has
	// the outcomes of the operations that have run.
	round      *round
	step       int
	operations []api.RecordOperation
	results    []api.RecordResult
	// recorded has the tags that two record relays showed when the round began.
	recorded      release.TagSet
	isLeaseForced bool
	nextRoundAt   time.Time
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: modelStart, records: map[string]map[record.Key]record.Record{}, received: map[release.Tag][]uint32{}}
	for _, domain := range modelRelays {
		m.records[domain] = map[record.Key]record.Record{}
	}
	return m
}

func newModelUpload(t *testing.T, version uint32, nonce uint64, holdEnd time.Time) *upload {
	u := &upload{
		rowID: rowID{1, identifier{"owner@own.test", version}}, nonce: nonce, recordRelays: modelRelays, holdEnd: holdEnd,
		releaseKey: modelSigner.Key(), progressSeed: [32]byte{2, byte(version)}, recipientCount: modelRecipientCount,
	}
	var err error
	content := release.Release{Reference: release.Reference{Version: version, ProgressKey: record.NewSigner(u.progressSeed).Key(), DueAt: uint32(holdEnd.Unix())}}
	if u.sealedRelease, err = content.Seal(modelSigner, u.encryptionKey); err != nil {
		t.Fatal(err)
	}
	var stored api.Group
	for index := range modelRecipientCount {
		stored.Recipients = append(stored.Recipients, api.TaggedRecipient{Address: address.Address(fmt.Sprintf("user@d%d.test", index)), Tag: release.Tag(index + 1)})
	}
	u.groups = []group{newGroup(1, stored, &u.arrays)}
	return u
}

func (m *model) applyOperation(operation api.RecordOperation) (result api.RecordResult) {
	unavailable := api.RecordResult{Error: api.Errorf(api.CodeUnavailable, "lost")}
	if m.random.Float64() < m.lossRate || slices.Contains(m.deadRelays, operation.Relay) {
		return unavailable
	}
	stored, found := m.records[operation.Relay][operation.Key]
	write := operation.Write
	switch {
	case write != nil && (write.Equal(stored) || write.Sequence > stored.Sequence && (operation.IfSequence == nil || *operation.IfSequence == stored.Sequence)):
		m.records[operation.Relay][operation.Key] = *write
	case write != nil:
		result.Error = api.Errorf(api.CodeConflict, "conflict")
		fallthrough
	default:
		if found {
			result.Record = &stored
		}
	}
	if m.random.Float64() < m.lossRate {
		return unavailable
	}
	return result
}

// listRecorded returns the tags that two record relays have in the progress of u.
func (m *model) listRecorded(u *upload) (recorded release.TagSet) {
	key, counts := record.NewSigner(u.progressSeed).Key(), map[release.Tag]int{}
	for _, domain := range modelRelays {
		if sealed, found := m.records[domain][key]; found {
			progress, err := release.OpenProgress(sealed, key, u.encryptionKey)
			if err != nil {
				m.t.Fatal(err)
			}
			for _, tag := range progress.Delivered {
				if counts[tag]++; counts[tag] == majority {
					recorded = append(recorded, tag)
				}
			}
		}
	}
	return release.NewTagSet(recorded)
}

func hasNoLongOutage(string) bool { return false }

// advanceHolder runs one record operation of h, or the decision that follows the last.
func (m *model) advanceHolder(h *modelHolder) {
	if h.round == nil {
		if !m.now.Before(h.nextRoundAt) && !m.now.Before(h.upload.getDueTime()) {
			h.round = &round{upload: h.upload, memory: &h.memory, timers: modelTimers, isOpen: func(string) bool { return !m.isDestinationDown }, hasLongOutage: hasNoLongOutage}
			operations, err := h.round.planFastRound(m.now)
			if h.step, h.operations, h.results, h.recorded = -1, operations, nil, m.listRecorded(h.upload); err != nil {
				m.t.Fatal(err)
			}
		}
		return
	}
	if len(h.results) < len(h.operations) {
		h.results = append(h.results, m.applyOperation(h.operations[len(h.results)]))
		return
	}
	var err error
	switch h.step++; h.step {
	case 0:
		if h.round.applyFastRound(h.operations, h.results, m.now) {
			m.finishRound(h)
		} else {
			h.operations = h.round.planRead(true, true)
		}
	case 1:
		h.round.applyRead(h.operations, h.results, m.now)
		h.operations = h.round.planNewerRead()
	case 2:
		h.round.applyRead(h.operations, h.results, m.now)
		h.operations, err = h.round.planWrite(m.now)
	default:
		h.round.applyWrite(h.operations, h.results, m.now)
		m.finishRound(h)
	}
	if h.results = nil; err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) finishRound(h *modelHolder) {
	u, finished := h.upload, h.round
	h.round, h.nextRoundAt = nil, m.now.Add(timing.RoundInterval)
	u.applyEvidence(finished.known, m.now)
	if finished.outcome.isReported && finished.outcome.reported.Includes(u.delivered) {
		u.needsReport = false
	}
	if !finished.outcome.maySend || !m.now.Before(finished.leaseEnd) {
		return
	}
	u.needsReport, u.leaseEnd, h.isLeaseForced = true, finished.leaseEnd, finished.outcome.isForced
	u.leaseCount++
	for target := range u.iterateDestinations {
		if !target.ticket.IsZero() {
			continue
		}
		if target.ticket = (queue.Ticket{Epoch: 1, Sequence: m.random.Uint64()}); !h.isLeaseForced && h.recorded.Contains(target.recipients[0].tag) {
			m.t.Fatalf("a lease on version %d repeats the recorded tag %d", u.version, target.recipients[0].tag)
		}
	}
}

// advanceQueue delivers or, after the lease, skips one destination of h.
func (m *model) advanceQueue(h *modelHolder) {
	u := h.upload
	for target := range u.iterateDestinations {
		if target.ticket.IsZero() {
			continue
		}
		progress := &queue.Progress{}
		if m.now.Before(u.leaseEnd) {
			tag := target.recipients[0].tag
			m.received[tag] = append(m.received[tag], u.version)
		} else {
			progress.Skipped = []string{target.domain}
		}
		u.applyProgress(target.ticket, progress, modelTimers, m.now)
		return
	}
}

func (m *model) checkInvariants() {
	leaseCounts := map[uint32]int{}
	for _, h := range m.holders {
		u, held := h.upload, h.upload.listHeldTags()
		if u.isSending(hasNoLongOutage, m.now) && m.now.Before(u.leaseEnd) && !h.isLeaseForced {
			if leaseCounts[u.version]++; leaseCounts[u.version] > 1 {
				m.t.Fatalf("version %d has two leases", u.version)
			}
		}
		for tag := release.Tag(1); tag <= modelRecipientCount; tag++ {
			if !held.Contains(tag) && !slices.ContainsFunc(m.received[tag], func(version uint32) bool { return version >= u.version }) {
				m.t.Fatalf("a holder of version %d has discarded tag %d, which has only %v", u.version, tag, m.received[tag])
			}
		}
	}
}

func (m *model) runSteps(count int, hasFaults bool) {
	for range count {
		h := m.holders[m.random.IntN(len(m.holders))]
		switch choice := m.random.IntN(200); {
		case choice == 0 && hasFaults:
			h.memory, h.round = memory{}, nil // A restart.
		case choice == 1 && hasFaults:
			m.now = m.now.Add(time.Duration(m.random.Int64N(int64(15 * time.Minute)))) // Everything pauses.
		case choice < 12:
			m.now = m.now.Add(5 * time.Second)
		case choice < 22:
			m.advanceQueue(h)
		default:
			m.advanceHolder(h)
		}
		m.checkInvariants()
	}
}

func TestHoldersKeepTheInvariantsAndFinish(t *testing.T) {
	for seed := range uint64(150) {
		m := newModel(t, seed)
		for index := range 3 {
			m.holders = append(m.holders, &modelHolder{upload: newModelUpload(t, 1+uint32(m.random.IntN(5)/3), uint64(2*index+2), m.now)})
		}
		m.lossRate = []float64{0, 0.1, 0.3}[seed%3]
		m.runSteps(800, true)
		m.lossRate = 0
		for start := m.now; slices.ContainsFunc(m.holders, func(h *modelHolder) bool { return h.upload.hasRecipients() }); m.runSteps(100, false) {
			if m.now.Sub(start) > time.Hour {
				t.Fatalf("seed %d: a holder has recipients an hour after the faults", seed)
			}
		}
	}
}

// addVersion publishes a version. Without isHeld, its holder has died.
func (m *model) addVersion(version uint32, holdEnd time.Time, isHeld bool) {
	u := newModelUpload(m.t, version, 2*uint64(version), holdEnd)
	for _, domain := range modelRelays {
		m.records[domain][u.releaseKey] = u.sealedRelease
	}
	if isHeld {
		m.holders = append(m.holders, &modelHolder{upload: u})
	}
}

// runInterval runs the holders for timing.RoundAlignment, in which each finishes a round that it starts.
func (m *model) runInterval() {
	for _, h := range m.holders {
		for m.advanceHolder(h); h.round != nil; {
			m.advanceHolder(h)
		}
		m.advanceQueue(h)
	}
	m.checkInvariants()
	m.now = m.now.Add(timing.RoundAlignment)
}

// The first version is due at 12 minutes. Whatever the restarts and brief outages of the
// destination, it arrives within a few rounds of the expected time, and not before.
func TestWaitsOfAHolderDoNotAddUp(t *testing.T) {
	for name, test := range map[string]struct {
		deadCount int
		// changedAt and dueAt describe the second version, if any.
		changedAt, dueAt time.Duration
		isSecondHeld     bool
		expectedAt       time.Duration
		expectedVersion  uint32
	}{
		"one dead record relay":                    {1, 0, 0, false, modelHold, 1},
		"no majority":                              {2, 0, 0, false, modelHold + timing.ForcedReleaseTimeout, 1},
		"no record relay":                          {3, 0, 0, false, modelHold + timing.ForcedReleaseTimeout, 1},
		"later burst":                              {0, 11*time.Minute + 45*time.Second, 23*time.Minute + 45*time.Second, true, modelHold, 1},
		"later burst, no majority":                 {2, 17 * time.Minute, 29 * time.Minute, true, modelHold + timing.ForcedReleaseTimeout, 1},
		"same burst with its own hold":             {0, 9 * time.Minute, 21 * time.Minute, true, 21 * time.Minute, 2},
		"same burst, its holder dead":              {0, 9 * time.Minute, modelHold, false, modelHold + timing.DeferralTimeout, 1},
		"same burst, its holder dead, no majority": {2, 9 * time.Minute, modelHold, false, modelHold + timing.DeferralTimeout, 1},
	} {
		for seed := range uint64(4) {
			m := newModel(t, seed)
			m.deadRelays = modelRelays[:test.deadCount]
			for m.addVersion(1, modelStart.Add(modelHold), true); len(m.received) == 0 && m.now.Sub(modelStart) < time.Hour; m.runInterval() {
				elapsed := m.now.Sub(modelStart)
				if test.changedAt != 0 && elapsed == test.changedAt {
					m.addVersion(2, modelStart.Add(test.dueAt), test.isSecondHeld)
				}
				// The faults have periods of 4 and 5 minutes, and a phase for each seed.
				phase := elapsed + time.Duration(seed)*time.Minute
				if m.isDestinationDown = phase%(5*time.Minute) < time.Minute; phase%(4*time.Minute) == 0 {
					m.holders[0].memory = memory{}
				}
			}
			if delay := m.now.Sub(modelStart) - test.expectedAt; delay < 0 || delay > 6*timing.RoundInterval || !slices.Equal(m.received[1], []uint32{test.expectedVersion}) {
				t.Errorf("%s, seed %d: versions %v arrived at %v, expected %d at %v", name, seed, m.received[1], m.now.Sub(modelStart), test.expectedVersion, test.expectedAt)
			}
		}
	}
}

// Two versions wait for a destination that is down for a day. Only the newer one is sent.
func TestReturningDestinationGetsOnlyTheNewestVersion(t *testing.T) {
	for _, distance := range []time.Duration{0, time.Hour} {
		m := newModel(t, 0)
		m.addVersion(1, modelStart, true)
		m.addVersion(2, modelStart.Add(distance), true)
		for m.now = modelStart.Add(24 * time.Hour); m.now.Sub(modelStart) < 25*time.Hour; {
			m.runInterval()
		}
		for tag := release.Tag(1); tag <= modelRecipientCount; tag++ {
			if !slices.Equal(m.received[tag], []uint32{2}) {
				t.Errorf("holds %v apart: tag %d got the versions %v, expected only 2", distance, tag, m.received[tag])
			}
		}
	}
}
