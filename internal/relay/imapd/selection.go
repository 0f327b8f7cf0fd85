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
	nextUID uint32
	// isStale is set while changes remain to be reported.
	isStale   bool
	readOnly  bool
	changed   <-chan struct{}
	stopWatch func()
}

func (s *session) Select(name string, options *imap.SelectOptions) (*imap.SelectData, error) {
	if err := checkMailboxName(name); err != nil {
		return nil, err
	}
	selected := &selection{readOnly: options.ReadOnly}
	selected.changed, selected.stopWatch = s.Mailboxes.Watch(s.owner)
	var status mailbox.Status
	err := s.view(func(reader store.Reader) (err error) {
		if status, err = s.Mailboxes.GetStatus(reader, s.owner); err == nil {
			selected.uids, err = s.listUIDs(reader, 0)
		}
		return err
	})
	if err != nil {
		selected.stopWatch()
		return nil, err
	}
	selected.nextUID = status.NextUID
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

func (s *session) listUIDs(reader store.Reader, firstUID uint32) (uids []uint32, err error) {
	err = s.Mailboxes.Scan(reader, s.owner, firstUID, func(message mailbox.Message) (bool, error) {
		uids = append(uids, message.UID)
		return true, nil
	})
	return uids, err
}

func (s *session) Poll(writer *imapserver.UpdateWriter, allowExpunge bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reportChanges(writer, allowExpunge)
}

func (s *session) Idle(writer *imapserver.UpdateWriter, stop <-chan struct{}) error {
	s.mutex.Lock()
	selected := s.selected
	s.mutex.Unlock()
	if selected == nil {
		<-stop
		return nil
	}
	for {
		if err := s.Poll(writer, true); err != nil {
			return err
		}
		select {
		case <-stop:
			return nil
		case <-selected.changed:
			s.mutex.Lock()
			selected.isStale = true
			s.mutex.Unlock()
		}
	}
}

// reportChanges sends EXPUNGE and EXISTS responses for what changed since the
// last call. The caller holds the mutex.
func (s *session) reportChanges(writer *imapserver.UpdateWriter, allowExpunge bool) error {
	selected := s.selected
	if selected == nil {
		return nil
	}
	select {
	case <-selected.changed:
		selected.isStale = true
	default:
	}
	if !selected.isStale {
		return nil
	}
	var status mailbox.Status
	var added []uint32
	var removedIndexes []int
	err := s.view(func(reader store.Reader) (err error) {
		if status, err = s.Mailboxes.GetStatus(reader, s.owner); err != nil {
			return err
		}
		if added, err = s.listUIDs(reader, selected.nextUID); err == nil && allowExpunge {
			removedIndexes, err = s.findRemoved(reader, len(selected.uids)+len(added)-status.MessageCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, index := range slices.Backward(removedIndexes) {
		if err := writer.WriteExpunge(uint32(index + 1)); err != nil {
			return err
		}
		selected.uids[index] = 0
	}
	selected.uids = append(slices.DeleteFunc(selected.uids, func(uid uint32) bool { return uid == 0 }), added...)
	selected.nextUID = status.NextUID
	selected.isStale = len(selected.uids) != status.MessageCount
	if len(added) == 0 {
		return nil
	}
	return writer.WriteNumMessages(uint32(len(selected.uids)))
}

// findRemoved returns the ascending indexes of the removedCount selected
// messages that no longer exist. Mail is mostly deleted oldest first, so the
// scan usually ends at its first row.
func (s *session) findRemoved(reader store.Reader, removedCount int) (indexes []int, err error) {
	if removedCount == 0 {
		return nil, nil
	}
	uids, next := s.selected.uids, 0
	err = s.Mailboxes.Scan(reader, s.owner, 0, func(message mailbox.Message) (bool, error) {
		for ; next < len(uids) && uids[next] < message.UID; next++ {
			indexes = append(indexes, next)
		}
		next++
		return len(indexes) < removedCount && next < len(uids), nil
	})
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
