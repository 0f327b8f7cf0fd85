package queue

import (
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// confirmedRange says that the destination's store had the sections from firstSequence through
// lastSequence at position, apart from their exceptions.
type confirmedRange struct {
	firstSequence, lastSequence uint64
	position                    api.Position
}

// confirmations are the latest batches of a stream for which the destination has stated a position.
// Consecutive batches of one epoch share the last position, since a store that has that has the
// earlier ones too.
type confirmations struct {
	// ranges is newest first. The older one outlasts a restart of the destination.
	ranges [2]confirmedRange
	// isOpen is false if a batch without a position has followed ranges[0].
	isOpen bool
}

// addBatch follows the acceptance of sections. position is zero if the reply had none.
func (c *confirmations) addBatch(sections []*section, position api.Position) {
	switch newest := &c.ranges[0]; {
	case position.Epoch == 0 || len(sections) == 0:
	case c.isOpen && newest.position.Epoch == position.Epoch:
		newest.lastSequence, newest.position.Sequence = getLastSequence(sections), max(newest.position.Sequence, position.Sequence)
	default:
		c.ranges = [2]confirmedRange{{sections[0].getSequence(), getLastSequence(sections), position}, *newest}
	}
	c.isOpen = position.Epoch != 0
}

// findPosition returns the zero value unless one range has both sequences.
func (c *confirmations) findPosition(firstSequence, lastSequence uint64) api.Position {
	for _, each := range c.ranges {
		if each.firstSequence <= firstSequence && lastSequence <= each.lastSequence {
			return each.position
		}
	}
	return api.Position{}
}

func (c *confirmations) encode(row *store.Encoder) *store.Encoder {
	for _, each := range c.ranges {
		row.PutUint(each.firstSequence).PutUint(each.lastSequence).PutUint(uint64(each.position.Epoch)).PutUint(each.position.Sequence)
	}
	return row.PutBool(c.isOpen)
}

func readConfirmations(row *store.Decoder) (c confirmations) {
	for index := range c.ranges {
		c.ranges[index] = confirmedRange{row.ReadUint(), row.ReadUint(), api.Position{Epoch: api.Epoch(row.ReadUint()), Sequence: row.ReadUint()}}
	}
	c.isOpen = row.ReadBool()
	return c
}
