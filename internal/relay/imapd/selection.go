package imapd

import (
	"cmp"
	"slices"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// selection is the client's view of the mailbox.
type selection struct {
	// uids are the messages that the client was told of, ascending. The
	// sequence number of a message is its index plus 1.
	uids []uint32
	// nextUID is the mailbox's next UID when uids was last extended.
	nextUID   uint32
	readOnly  bool
	stopWatch func()
}

func (s *session) Select(name string, options *imap.SelectOptions) (*imap.SelectData, error) {
	if err := checkMailboxName(name); err != nil {
		return nil, err
	}
	selected := &selection{readOnly: options.ReadOnly}
	selected.stopWatch = s.Mailboxes.Watch(s.owner, s.handleChange)
	var listing mailbox.Listing
	var status mailbox.Status
	err := s.view(func(reader store.Reader) (err error) {
		if status, err = s.Mailboxes.GetStatus(reader, s.owner); err == nil && status.MessageCount > 0 {
			listing, err = s.Mailboxes.ListUIDs(reader, s.owner, 0)
		}
		return err
	})
	if err != nil {
		selected.stopWatch()
		return nil, err
	}
	selected.uids, selected.nextUID = listing.UIDs, status.NextUID
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.selected = selected
	flags := formatFlags(allFlags)
	return &imap.SelectData{
		Flags: flags, PermanentFlags: flags, NumMessages: uint32(len(selected.uids)),
		UIDNext: imap.UID(status.NextUID), UIDValidity: status.UIDValidity,
	}, nil
}

func (s *session) Unselect() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selected != nil {
		s.selected.stopWatch()
		s.selected = nil
	}
	return nil
}

func (s *session) Poll(writer *imapserver.UpdateWriter, allowExpunge bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportChanges(writer, allowExpunge)
}

// reportChanges sends EXPUNGE and EXISTS responses for what changed since the
// last call. The caller holds the mutex.
func (s *session) reportChanges(writer *imapserver.UpdateWriter, allowExpunge bool) error {
	selected := s.selected
	if selected == nil || !s.changes.swapStale(false) {
		return nil
	}
	var listing mailbox.Listing
	var removedIndexes []int
	err := s.view(func(reader store.Reader) (err error) {
		if listing, err = s.Mailboxes.ListUIDs(reader, s.owner, selected.nextUID); err == nil && allowExpunge {
			removedIndexes, err = s.findRemoved(reader, len(selected.uids)+len(listing.UIDs)-listing.MessageCount)
		}
		return err
	})
	if err != nil {
		s.changes.swapStale(true)
		return err
	}
	for _, index := range slices.Backward(removedIndexes) {
		if err := writer.WriteExpunge(uint32(index + 1)); err != nil {
			return err
		}
		selected.uids[index] = 0
	}
	if len(removedIndexes) > 0 {
		selected.uids = slices.Clone(slices.DeleteFunc(selected.uids, func(uid uint32) bool { return uid == 0 }))
	}
	selected.uids, selected.nextUID = append(selected.uids, listing.UIDs...), listing.NextUID
	if len(selected.uids) != listing.MessageCount {
		s.changes.swapStale(true)
	}
	if len(listing.UIDs) == 0 {
		return nil
	}
	return writer.WriteNumMessages(uint32(len(selected.uids)))
}

// findRemoved returns the ascending indexes of the removedCount selected
// messages that no longer exist. Mail is mostly deleted oldest first, so the
// scan usually ends at its first row.
func (s *session) findRemoved(reader store.Reader, removedCount int) (indexes []int, err error) {
	uids, next := s.selected.uids, 0
	if 0 < removedCount && removedCount < len(uids) {
		err = s.Mailboxes.Scan(reader, s.owner, 0, func(message mailbox.Message) (bool, error) {
			for ; next < len(uids) && uids[next] < message.UID; next++ {
				indexes = append(indexes, next)
			}
			next++
			return len(indexes) < removedCount && next < len(uids), nil
		})
	}
	for ; len(indexes) < removedCount && next < len(uids); next++ {
		indexes = append(indexes, next)
	}
	return indexes, err
}

// span is the half-open range [start, end) of indexes into selection.uids.
type span struct{ start, end int }

// resolveSet returns the messages that set names, as ascending disjoint spans.
// Numbers that name no message are ignored.
func (selected *selection) resolveSet(set imap.NumSet) []span {
	count := len(selected.uids)
	if count == 0 {
		return nil
	}
	var spans []span
	switch set := set.(type) {
	case imap.SeqSet:
		for _, numbers := range set {
			first, last := orderRange(numbers.Start, numbers.Stop, uint32(count))
			spans = append(spans, span{int(min(first-1, uint32(count))), int(min(last, uint32(count)))})
		}
	case imap.UIDSet:
		for _, numbers := range set {
			first, last := orderRange(uint32(numbers.Start), uint32(numbers.Stop), selected.uids[count-1])
			start, _ := slices.BinarySearch(selected.uids, first)
			end, found := slices.BinarySearch(selected.uids, last)
			if found {
				end++
			}
			spans = append(spans, span{start, end})
		}
	}
	slices.SortFunc(spans, func(first, second span) int { return cmp.Compare(first.start, second.start) })
	var disjoint []span
	covered := 0
	for _, next := range spans {
		if next.start = max(next.start, covered); next.start < next.end {
			disjoint, covered = append(disjoint, next), next.end
		}
	}
	return disjoint
}

// orderRange replaces "*", which the library represents as 0, by highest, and
// orders the ends (RFC 3501, section 9, seq-range).
func orderRange(start, stop, highest uint32) (first, last uint32) {
	start, stop = cmp.Or(start, highest), cmp.Or(stop, highest)
	return min(start, stop), max(start, stop)
}

// scanSpan visits those messages of indexes that still exist, with their index.
func (s *session) scanSpan(reader store.Reader, indexes span, visit func(index int, message mailbox.Message) (bool, error)) error {
	uids, index := s.selected.uids, indexes.start
	if index >= indexes.end {
		return nil
	}
	return s.Mailboxes.Scan(reader, s.owner, uids[index], func(message mailbox.Message) (bool, error) {
		for index < indexes.end && uids[index] < message.UID {
			index++
		}
		if index == indexes.end {
			return false, nil
		}
		return visit(index, message)
	})
}
