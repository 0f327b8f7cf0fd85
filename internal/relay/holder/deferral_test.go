package holder

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// Version 4 is published and has no holder. The oldest holder runs first in each interval.
func TestOnlyTheNewestHeldVersionIsSentAfterTheDeferral(t *testing.T) {
	m := newModel(t, 0)
	var references []release.Reference
	for version := uint32(1); version <= 4; version++ {
		m.addVersion(version, modelStart, version < 4)
		progressKey := record.NewSigner(newModelUpload(t, version, 0, modelStart).progressSeed).Key()
		references = slices.Insert(references, 0, release.Reference{Version: version, ProgressKey: progressKey, DueAt: uint32(modelStart.Unix())})
	}
	sealed, err := release.Release{Reference: references[0], Earlier: references[1:]}.Seal(modelSigner, [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	for _, domain := range modelRelays {
		m.records[domain][modelSigner.Key()] = sealed
	}
	for m.now.Sub(modelStart) < time.Hour {
		m.runInterval()
	}
	m.requireOneDelivery(3)
}

func TestOutageOfAContactsRelayDoesNotUseUpTheDeferral(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, modelStart, true)
	m.addVersion(2, modelStart.Add(RoundInterval), true)
	for m.runInterval(); m.now.Sub(modelStart) < time.Hour; m.runInterval() {
		m.isDestinationDown = m.now.Sub(modelStart) < 20*time.Minute
	}
	m.requireOneDelivery(2)
}
