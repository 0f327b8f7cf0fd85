package api

import "slices"

const (
	// MaxEpochCount is the number of epochs that a relay remembers.
	MaxEpochCount = 64
	// MaxLineageLength includes the origin.
	MaxLineageLength = MaxEpochCount + 1
)

// originEpoch marks the element with the origin. No relay selects it, because it is even.
const originEpoch Epoch = 1 << 63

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
// except that the origin follows them.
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
func (l Lineage) GetOrigin() uint64 {
	if len(l) == 0 || l[len(l)-1].Epoch != originEpoch {
		return 0
	}
	return l[len(l)-1].Sequence
}

// WithOrigin returns l with an origin of at least origin. It does not modify l.
func (l Lineage) WithOrigin(origin uint64) Lineage {
	if origin <= l.GetOrigin() {
		return l
	}
	return append(slices.DeleteFunc(slices.Clone(l), func(end Position) bool { return end.Epoch == originEpoch }), Position{originEpoch, origin})
}
