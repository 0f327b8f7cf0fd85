package account

import (
	"cmp"
	"slices"
)

// maxCancellations bounds the size of the account record.
const maxCancellations = 200

// Cancellation names a message that was cancelled before its submission. A backup or a link file
// may still have it queued.
type Cancellation struct {
	MessageID string    `json:"message_id"`
	WrittenAt Timestamp `json:"written_at"`
}

// IsCancelled reports whether the state has a cancellation of messageID.
func (s *State) IsCancelled(messageID string) bool {
	return slices.ContainsFunc(s.Cancellations, func(entry Cancellation) bool { return entry.MessageID == messageID })
}

// PutCancellations merges added into the state, and reports whether that changed it. The state keeps
// the maxCancellations newest messages.
func (s *State) PutCancellations(added ...Cancellation) (hasChanged bool) {
	merged := slices.Concat(s.Cancellations, added)
	slices.SortFunc(merged, func(a, b Cancellation) int {
		return cmp.Or(cmp.Compare(b.WrittenAt, a.WrittenAt), cmp.Compare(a.MessageID, b.MessageID))
	})
	merged = slices.Compact(merged)
	merged = merged[:min(len(merged), maxCancellations)]
	hasChanged, s.Cancellations = !slices.Equal(merged, s.Cancellations), merged
	return hasChanged
}
