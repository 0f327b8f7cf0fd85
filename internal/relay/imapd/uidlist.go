package imapd

import (
	"cmp"
	"slices"
	"sort"
)

// uidList is an ascending list of UIDs, stored as runs of consecutive values. A
// mailbox whose mail is deleted in order has one run, whatever its size. The
// sequence number of a message is its index plus 1.
type uidList struct {
	runs   []uidRun
	length int
}

// uidRun extends to the firstIndex of the next run.
type uidRun struct{ firstUID, firstIndex uint32 }

// span is the half-open range [start, end) of indexes into a uidList.
type span struct{ start, end int }

// appendRun adds count UIDs from firstUID, which exceeds all present ones.
func (l *uidList) appendRun(firstUID uint32, count int) {
	if count > 0 && (l.length == 0 || l.getUID(l.length-1)+1 != firstUID) {
		l.runs = append(l.runs, uidRun{firstUID, uint32(l.length)})
	}
	l.length += count
}

// findRun returns the position in runs of the run that has index.
func (l *uidList) findRun(index int) int {
	return sort.Search(len(l.runs), func(position int) bool { return int(l.runs[position].firstIndex) > index }) - 1
}

func (l *uidList) getRunEnd(position int) int {
	if position+1 < len(l.runs) {
		return int(l.runs[position+1].firstIndex)
	}
	return l.length
}

func (l *uidList) getUID(index int) uint32 {
	run := l.runs[l.findRun(index)]
	return run.firstUID + uint32(index) - run.firstIndex
}

// countThrough returns the number of UIDs that are at most uid.
func (l *uidList) countThrough(uid uint32) int {
	position := sort.Search(len(l.runs), func(position int) bool { return l.runs[position].firstUID > uid }) - 1
	if position < 0 {
		return 0
	}
	run := l.runs[position]
	return int(min(int64(run.firstIndex)+int64(uid-run.firstUID)+1, int64(l.getRunEnd(position))))
}

// remove deletes the UIDs in spans, which are ascending and disjoint.
func (l *uidList) remove(spans []span) {
	var kept uidList
	index := 0
	for _, removed := range append(slices.Clip(spans), span{l.length, l.length}) {
		for index < removed.start {
			end := min(removed.start, l.getRunEnd(l.findRun(index)))
			kept.appendRun(l.getUID(index), end-index)
			index = end
		}
		index = removed.end
	}
	*l = kept
}

// resolveSet returns the messages that set names, as ascending disjoint spans.
// Numbers that name no message are ignored.
func (l *uidList) resolveSet(set []numberRange, isUID bool) []span {
	if l.length == 0 {
		return nil
	}
	highest, countThrough := uint32(l.length), func(number uint32) int { return int(min(number, uint32(l.length))) }
	if isUID {
		highest, countThrough = l.getUID(l.length-1), l.countThrough
	}
	spans := make([]span, len(set))
	for position, numbers := range set {
		first, last := cmp.Or(numbers.first, highest), cmp.Or(numbers.last, highest)
		spans[position] = span{countThrough(min(first, last) - 1), countThrough(max(first, last))}
	}
	slices.SortFunc(spans, func(first, second span) int { return cmp.Compare(first.start, second.start) })
	disjoint := spans[:0]
	for _, next := range spans {
		disjoint = appendSpan(disjoint, next)
	}
	return disjoint
}

// appendSpan adds next, which starts no earlier than the last of spans.
func appendSpan(spans []span, next span) []span {
	switch last := len(spans) - 1; {
	case next.start >= next.end:
	case last >= 0 && next.start <= spans[last].end:
		spans[last].end = max(spans[last].end, next.end)
	default:
		spans = append(spans, next)
	}
	return spans
}

// containsIndex requires ascending disjoint spans.
func containsIndex(spans []span, index int) bool {
	position := sort.Search(len(spans), func(position int) bool { return spans[position].end > index })
	return position < len(spans) && spans[position].start <= index
}
