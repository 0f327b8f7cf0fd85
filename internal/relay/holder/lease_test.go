package holder

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// putClaim stores a claim for version 1.
func (m *model) putClaim(claimant uint64, domains ...string) {
	signer := record.NewSigner(newModelUpload(m.t, 1, 0, m.now).progressSeed)
	sealed, err := release.Progress{Claimant: claimant}.Seal(signer, [32]byte{}, 1)
	if err != nil {
		m.t.Fatal(err)
	}
	for _, domain := range domains {
		m.records[domain][signer.Key()] = sealed
	}
}

func (m *model) requireOneDelivery(version uint32) {
	for tag := release.Tag(1); tag <= modelRecipientCount; tag++ {
		if m.t.Helper(); !slices.Equal(m.received[tag], []uint32{version}) {
			m.t.Errorf("tag %d has the versions %v after %v, expected only %d", tag, m.received[tag], m.now.Sub(modelStart), version)
		}
	}
}

func TestSplitClaimsDoNotBlockBothHolders(t *testing.T) {
	m := newModel(t, 0)
	m.deadRelays = modelRelays[2:]
	for index, nonce := range []uint64{3, 5} {
		m.holders = append(m.holders, &modelHolder{upload: newModelUpload(t, 1, nonce, m.now)})
		m.putClaim(nonce, modelRelays[index])
	}
	for m.now.Sub(modelStart) < 4*timing.RoundInterval {
		m.runInterval()
	}
	m.requireOneDelivery(1)
}

func TestRestartsDoNotPostponeATakeover(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, m.now, true)
	for m.putClaim(9, modelRelays...); m.now.Sub(modelStart) < timing.TakeoverTimeout+3*timing.RoundInterval; m.runInterval() {
		if m.now.Sub(modelStart)%(5*time.Minute) == 0 {
			m.holders[0].memory = memory{}
		}
	}
	m.requireOneDelivery(1)
}

func TestTwoShortOutagesOfTheRecordRelaysForceNoRelease(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, m.now, true)
	for m.deadRelays = modelRelays; m.now.Sub(modelStart) < time.Hour+2*time.Minute; m.runInterval() {
		// No round runs, and so none sees the record relays, while the destination is down.
		m.isDestinationDown = m.now.Sub(modelStart) > time.Minute && m.now.Sub(modelStart) < time.Hour
	}
	if len(m.received) > 0 {
		t.Errorf("the recipients have %v, expected nothing", m.received)
	}
}

func TestForcedReleaseRecordsItsDeliveriesWhileAnAttemptIsOpen(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, m.now, true)
	for m.deadRelays = modelRelays[1:]; len(m.received) == 0; {
		m.runInterval()
	}
	h := m.holders[0]
	m.now = h.nextRoundAt
	for m.advanceHolder(h); h.round != nil; {
		m.advanceHolder(h)
	}
	key := record.NewSigner(h.upload.progressSeed).Key()
	if progress, err := release.OpenProgress(m.records[modelRelays[0]][key], key, h.upload.encryptionKey); err != nil || len(progress.Delivered) == 0 {
		t.Errorf("the remaining record relay has %+v and %v, expected a delivery", progress, err)
	}
}

func TestForcedReleasesExcludeEachOtherOnTheRemainingRecordRelay(t *testing.T) {
	for seed := range uint64(20) {
		m := newModel(t, seed)
		m.deadRelays = modelRelays[1:]
		for _, nonce := range []uint64{3, 5} {
			m.holders = append(m.holders, &modelHolder{upload: newModelUpload(t, 1, nonce, m.now)})
		}
		for m.now.Sub(modelStart) < 2*timing.ForcedReleaseTimeout {
			m.runSteps(100, false)
		}
		m.requireOneDelivery(1)
	}
}

func TestAbandonedClaimDelaysAForcedReleaseByOneTimeout(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, m.now, true)
	for m.deadRelays = modelRelays[1:]; m.now.Sub(modelStart) < 2*timing.ForcedReleaseTimeout+2*timing.RoundInterval; m.runInterval() {
		if m.now.Sub(modelStart) == timing.ForcedReleaseTimeout {
			m.putClaim(9, modelRelays[0])
		}
	}
	m.requireOneDelivery(1)
}

// With the third record relay down, that claim would block a holder that reaches the other two.
func TestClaimWithoutAMajorityIsWithdrawn(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, m.now, true)
	m.deadRelays = modelRelays[1:]
	m.runInterval()
	m.holders = []*modelHolder{{upload: newModelUpload(t, 1, 9, m.now)}}
	for m.deadRelays = modelRelays[2:]; m.now.Sub(modelStart) < 2*timing.RoundInterval; {
		m.runInterval()
	}
	m.requireOneDelivery(1)
}
