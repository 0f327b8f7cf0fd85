package api

// MaxLineageLength is the number of epochs that a relay remembers.
const MaxLineageLength = 64

// Epoch is a random, non-zero number that a relay selects at each start and each change of leader.
type Epoch uint64

// Position is a point in the commit history of one relay. The zero value is in no Lineage.
type Position struct {
	Epoch Epoch `json:"epoch,string"`
	// Sequence does not decrease within an epoch, and grows with each commit that stores mail.
	Sequence uint64 `json:"sequence"`
}

// Lineage is the commit history that a relay's store contains, newest epoch first. The first
// element is the running epoch. Each other one is the last position of its epoch that the store has.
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
