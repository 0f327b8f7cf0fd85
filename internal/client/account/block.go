package account

import (
	"cmp"
	"maps"
	"slices"

	"example.org/vostok/internal/format/cert"
)

// maxBlocks bounds the size of the account record. Older edits reach the siblings by mail.
const maxBlocks = 500

// Block is the last edit of one contact's block. It travels in the account record, so that no
// device knows a list without the blocks that preceded it, or loses one with a relay.
type Block struct {
	Contact   cert.Fingerprint `json:"contact"`
	Revision  int64            `json:"revision"`
	IsBlocked bool             `json:"is_blocked,omitempty"`
}

// Overrides reports whether b replaces an edit with the given revision. A block wins a tie.
func (b Block) Overrides(revision int64) bool {
	return b.Revision > revision || b.Revision == revision && b.IsBlocked
}

// PutBlocks merges blocks into the state, and reports whether that changed it. The state
// keeps the maxBlocks contacts with the greatest revisions.
func (s *State) PutBlocks(blocks []Block) (hasChanged bool) { return mergeBlocks(&s.Blocks, blocks) }

func mergeBlocks(known *[]Block, blocks []Block) (hasChanged bool) {
	if len(blocks) == 0 {
		return false
	}
	latest := map[cert.Fingerprint]Block{}
	for _, block := range slices.Concat(*known, blocks) {
		if block.Overrides(latest[block.Contact].Revision) {
			latest[block.Contact] = block
		}
	}
	merged := slices.SortedFunc(maps.Values(latest), func(a, b Block) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(a.Contact, b.Contact))
	})
	merged = merged[:min(len(merged), maxBlocks)]
	hasChanged, *known = !slices.Equal(merged, *known), merged
	return hasChanged
}
