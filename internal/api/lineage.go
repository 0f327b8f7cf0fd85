package api

import "slices"

const (
	// MaxEpochCount is the number of epochs that a relay remembers.
	MaxEpochCount = 64
	// MaxLineageLength includes the two elements with times.
	MaxLineageLength = MaxEpochCount + 2
)

// These mark the elements whose Sequence is a Unix time. No relay selects them, because they are even.
const (
	originEpoch     Epoch = 1 << 63
	crashedRunEpoch Epoch = 1<<63 + 2
)

// Epoch is a random, odd number that a relay selects at each start and each change of leader.
type Epoch uint64

// Position is a point in the commit history of one relay. The zero value is in no Lineage.
type Position struct {
	Epoch Epoch `json:"epoch,string"`
	// Sequence does not decrease within an epoch, and grows with each commit that stores mail.
	Sequence uint64 `json:"sequence"`
}

// Lineage is the commit history that a relay's store contains, newest epoch first. The first
// element is the running epoch. Each other one is the last position of its epoch that the store has,
// except that the elements with times follow them.
type Lineage []Position

// GetEpoch returns the running epoch, or 0 for an empty lineage.
func (l Lineage) GetEpoch() Epoch {
	if len(l) == 0 {
		return 0
	}
	return l[0].Epoch
}

// Contains reports whether the store has every commit up to position. The running epoch has no
// end, so a lineage stays correct until its relay begins another epoch.
func (l Lineage) Contains(position Position) bool {
	for index, end := range l {
		if end.Epoch == position.Epoch {
			return index == 0 || position.Sequence <= end.Sequence
		}
	}
	return false
}

// GetOrigin returns the Unix time of the store's creation or last known loss, or 0 if that is unknown. It
// stands in for a position only for mail that has no delivery ID, and so no receipt.
func (l Lineage) GetOrigin() uint64 { return l.getTime(originEpoch) }

// WithOrigin returns l with an origin of at least origin. It does not modify l.
func (l Lineage) WithOrigin(origin uint64) Lineage {
	return l.withTime(originEpoch, max(origin, l.GetOrigin()))
}

// GetCrashedRunStart returns the Unix time at which the store's first run without a clean stop began, or 0 if
// there is none. A rollback to a snapshot of a running relay looks like that, so later mail without an ID may be lost.
func (l Lineage) GetCrashedRunStart() uint64 { return l.getTime(crashedRunEpoch) }

// WithCrashedRunStart returns l with start as the result of GetCrashedRunStart. It does not modify l.
func (l Lineage) WithCrashedRunStart(start uint64) Lineage { return l.withTime(crashedRunEpoch, start) }

func (l Lineage) getTime(marker Epoch) uint64 {
	if index := slices.IndexFunc(l, func(element Position) bool { return element.Epoch == marker }); index >= 0 {
		return l[index].Sequence
	}
	return 0
}

func (l Lineage) withTime(marker Epoch, unixTime uint64) Lineage {
	if unixTime == l.getTime(marker) {
		return l
	}
	return append(slices.DeleteFunc(slices.Clone(l), func(element Position) bool { return element.Epoch == marker }), Position{marker, unixTime})
}
