package holder

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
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
	m.addVersion(2, modelStart.Add(timing.RoundInterval), true)
	for m.runInterval(); m.now.Sub(modelStart) < time.Hour; m.runInterval() {
		m.isDestinationDown = m.now.Sub(modelStart) < 20*time.Minute
	}
	m.requireOneDelivery(2)
}

// A sibling that has missed version 1 publishes version 2 without a former address, and dies before its upload.
func TestFormerAddressIsKeptUntilItsSuccessorIsUploaded(t *testing.T) {
	m := newModel(t, 0)
	m.addVersion(1, modelStart, true)
	progressKey := record.NewSigner(newModelUpload(t, 2, 0, modelStart).progressSeed).Key()
	newer := release.Reference{Version: 2, ProgressKey: progressKey, DueAt: uint32(modelStart.Unix())}
	sealed, err := release.Release{Reference: newer, Revision: 1, Skip: release.TagSet{1}, Replaced: release.TagSet{1}}.Seal(modelSigner, [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	for _, domain := range modelRelays {
		m.records[domain][modelSigner.Key()] = sealed
	}
	for m.now.Sub(modelStart) < 20*time.Minute {
		m.runInterval()
	}
	m.requireOneDelivery(1)
}
