package holder

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/queue"
)

// The model runs the real decisions of several holders against record relays in memory.
// It interleaves them request by request, and loses requests and replies.

const modelRecipientCount = 4

var (
	modelRelays = []string{"a.test", "b.test", "c.test"}
	modelTimers = timers{RoundInterval, LeaseDuration, TakeoverTimeout}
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

func newModelUpload(t *testing.T, version uint32, nonce uint64) *upload {
	u := &upload{
		identifier: identifier{"owner@own.test", version}, nonce: nonce, recordRelays: modelRelays,
		releaseKey: modelSigner.Key(), progressSeed: [32]byte{2, byte(version)}, recipientCount: modelRecipientCount,
	}
	var err error
	if u.sealedRelease, err = (release.Release{Version: version, ProgressKey: record.NewSigner(u.progressSeed).Key()}).Seal(modelSigner, u.encryptionKey); err != nil {
		t.Fatal(err)
	}
	var stored api.Group
	for index := range modelRecipientCount {
		stored.Recipients = append(stored.Recipients, api.TaggedRecipient{Address: address.Address(fmt.Sprintf("user@d%d.test", index)), Tag: release.Tag(index + 1)})
	}
	u.groups = []group{newGroup(1, stored)}
	return u
}

func (m *model) applyOperation(operation api.RecordOperation) (result api.RecordResult) {
	unavailable := api.RecordResult{Error: api.Errorf(api.CodeUnavailable, "lost")}
	if m.random.Float64() < m.lossRate {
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

// advanceHolder runs one record operation of h, or the decision that follows the last.
func (m *model) advanceHolder(h *modelHolder) {
	if h.round == nil {
		if !m.now.Before(h.nextRoundAt) {
			h.round = &round{upload: h.upload, memory: &h.memory, timers: modelTimers, isOpen: func(string) bool { return true }}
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
	h.round, h.nextRoundAt = nil, m.now.Add(RoundInterval)
	u.applyEvidence(finished.known, m.now)
	if finished.outcome.isReported && finished.outcome.reported.Includes(u.delivered) {
		u.needsReport = false
	}
	if !finished.outcome.maySend || !m.now.Before(finished.leaseEnd) {
		return
	}
	u.needsReport, u.leaseEnd, h.isLeaseForced = true, finished.leaseEnd, finished.outcome.isForced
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
		if u.isSending(m.now) && m.now.Before(u.leaseEnd) && !h.isLeaseForced {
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
		random := rand.New(rand.NewPCG(seed, 0))
		m := &model{t: t, random: random, now: time.Unix(1_800_000_000, 0), records: map[string]map[record.Key]record.Record{}, received: map[release.Tag][]uint32{}}
		for _, domain := range modelRelays {
			m.records[domain] = map[record.Key]record.Record{}
		}
		for index := range 3 {
			m.holders = append(m.holders, &modelHolder{upload: newModelUpload(t, 1+uint32(random.IntN(5)/3), uint64(2*index+2))})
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

func TestUploadRowRoundTrips(t *testing.T) {
	u, now := newModelUpload(t, 7, 9), time.UnixMicro(1_800_000_000_000_000)
	u.holdEnd, u.isStandby, u.skip, u.delivered, u.leaseCount = now, true, release.TagSet{5}, release.TagSet{6, 8}, 2
	u.groups[0].destinations[1].ticket, u.groups[0].destinations[2].retryAt = queue.Ticket{Epoch: 3, Sequence: 4}, now
	u.attempts = []attempt{{queue.Ticket{Epoch: 3, Sequence: 4}, []string{"d1.test"}}}
	u.exceptions = map[release.Tag]api.UndeliveredRecipient{3: {Address: "user@d2.test", Refused: true, Reason: "no"}}
	decoded, err := decodeUpload(u.identifier, encodeUpload(u))
	if err != nil || !decoded.holdEnd.Equal(now) || !decoded.groups[0].destinations[2].retryAt.Equal(now) {
		t.Fatalf("the row decodes to %+v, %v", decoded, err)
	}
	if decoded.holdEnd, decoded.groups[0].destinations[2].retryAt = now, now; !reflect.DeepEqual(decoded, u) {
		t.Errorf("the row decodes to %+v, expected %+v", decoded, u)
	}
}
