package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/store/segment"
)

const (
	// entryOverheadBytes makes the size limit of the log bound its entry count too.
	entryOverheadBytes = 256
	// maxCachedBytes bounds the applied entries that stay in memory for a follower
	// that is slightly behind.
	maxCachedBytes = 4 << 20
	voteVersion    = 1
)

// entryID names a log entry.
type entryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// isBefore reports whether a log that ends at id is less up to date than one
// that ends at other (Raft paper, section 5.4.1).
func (id entryID) isBefore(other entryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

func selectLater(first, second entryID) entryID {
	if first.isBefore(second) {
		return second
	}
	return first
}

type entrySummary struct {
	term  uint64
	size  int64
	start segment.Position
	// cached is nil for an applied entry that is only on the disk.
	cached *raftpb.Entry
}

// diskLog is the Raft log and the vote of one node, as records in the store's
// segments. A record of an entry supersedes the earlier ones from its index on,
// and each write ends with the vote. It implements raft.Storage, and belongs to
// the goroutine of the Raft loop.
type diskLog struct {
	disk      *store.Disk
	hardState *raftpb.HardState
	// applied is the position of the store, which is also the snapshot.
	applied *raftpb.SnapshotMetadata
	// base is the last entry that compaction has removed, and start the position
	// after it.
	base  entryID
	start segment.Position
	// summaries[i] describes the entry with index base.Index+1+i.
	summaries []entrySummary
	sizeBytes int64
	// No entry up to uncachedIndex is in memory. cachedBytes counts the applied
	// ones that are.
	uncachedIndex uint64
	cachedBytes   int64
	// damage is why entries were dropped, until the node has caught up. It survives a restart.
	damage error
}

// openLog reads the log of disk, and applies its committed entries. A damaged log
// ends before the damage, which makes the disk an outdated one; see recovery.go.
// A read error in the entries that are not applied fails the call.
func openLog(disk *store.Disk) (_ *diskLog, err error) {
	l := &diskLog{disk: disk, hardState: &raftpb.HardState{}}
	if l.applied, err = readPosition(disk); err != nil {
		return nil, err
	}
	start, appliedEnd := disk.GetLogStart()
	err = l.load(start)
	isIntact := err == nil && l.contains(l.getAppliedID())
	if !isIntact && (err == nil || errors.Is(err, store.ErrCorrupt)) {
		// Only the entries that are not applied matter.
		err = l.load(store.LogStart{Position: appliedEnd, Term: l.applied.GetTerm(), Index: l.applied.GetIndex()})
	}
	if l.damage = disk.GetLogDamage(); errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrUnreadable) {
		l.damage, err = err, nil
	}
	if err == nil {
		// The commit index is written without an fsync, so the store may be ahead.
		l.hardState.Commit = new(min(max(l.hardState.GetCommit(), l.applied.GetIndex()), l.getLastID().Index))
		l.raiseTerm(l.getLastID().Term)
		err = l.replayEntries()
	}
	needsRewrite := !isIntact || l.damage != nil
	if err == nil && l.damage != nil {
		err = disk.SetLogGap(l.damage.Error())
	} else if gap, readErr := disk.GetLogGap(); gap != "" {
		l.damage = errors.New(gap)
	} else {
		err = errors.Join(err, readErr)
	}
	if err == nil && needsRewrite {
		err = l.rewrite()
	}
	if err != nil {
		return nil, fmt.Errorf("open Raft log: %w", err)
	}
	return l, nil
}

// recordLoss gives up the entries that damage has dropped, since no other node has them.
func (l *diskLog) recordLoss() error {
	if l.damage == nil {
		return nil
	}
	if err := l.disk.RecordLoss(l.damage); err != nil {
		return err
	}
	return l.clearDamage()
}

func (l *diskLog) clearDamage() error {
	l.damage = nil
	return l.disk.SetLogGap("")
}

func (l *diskLog) load(start store.LogStart) error {
	l.base, l.start, l.summaries, l.sizeBytes = entryID{start.Term, start.Index}, start.Position, nil, 0
	return l.disk.ScanLog(start.Position, func(record segment.Record) error {
		switch {
		case record.Kind == segment.KindVote:
			row := store.NewDecoder(record.Data, voteVersion)
			l.hardState = &raftpb.HardState{Term: &record.Term, Vote: new(row.ReadUint()), Commit: &record.Index}
			return row.Finish()
		case record.Kind == segment.KindChanges || record.Index <= l.base.Index:
		case record.Index > l.getLastID().Index+1:
			return fmt.Errorf("%w: found entry %d at %s, expected entry %d", store.ErrCorrupt, record.Index, record.Start, l.getLastID().Index+1)
		default:
			l.appendSummary(record, nil)
		}
		return nil
	})
}

// replayEntries applies the committed entries that need no Raft, even with a
// damaged blob, which the peers can repair. It loads the others into memory.
func (l *diskLog) replayEntries() error {
	for index := l.applied.GetIndex() + 1; index <= l.getLastID().Index; index++ {
		record, err := l.disk.ReadRecord(l.getSummary(index).start)
		switch {
		case err != nil:
			return err
		case index == l.applied.GetIndex()+1 && index <= l.hardState.GetCommit() && record.Kind == segment.KindEntry:
			if err := l.apply(decodeEntry(record), l.applied.GetConfState()); err != nil {
				return err
			}
		case record.IsPayloadDamaged:
			l.damage = fmt.Errorf("%w: a blob at %s fails its checksum", store.ErrCorrupt, record.Start)
			l.truncate(index)
			l.hardState.Commit = new(min(l.hardState.GetCommit(), index-1))
		default:
			l.getSummary(index).cached = decodeEntry(record)
		}
	}
	return nil
}

func encodeEntry(entry *raftpb.Entry) segment.Record {
	record := segment.Record{Kind: segment.KindConfiguration, Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.GetData()}
	if entry.GetType() == raftpb.EntryNormal {
		record.Kind, record.PayloadBytes = segment.KindEntry, store.MeasurePayload(record.Data)
	}
	return record
}

func decodeEntry(record segment.Record) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &record.Term, Index: &record.Index, Data: record.Data}
	if record.Kind == segment.KindConfiguration {
		entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return entry
}

func encodeRecords(entries []*raftpb.Entry, hardState *raftpb.HardState) []segment.Record {
	records := make([]segment.Record, 0, len(entries)+1)
	for _, entry := range entries {
		records = append(records, encodeEntry(entry))
	}
	vote := store.NewEncoder(voteVersion).PutUint(hardState.GetVote()).Bytes()
	return append(records, segment.Record{Kind: segment.KindVote, Term: hardState.GetTerm(), Index: hardState.GetCommit(), Data: vote})
}

// save writes hardState, unless it is empty, and entries, which replace any
// entries from their first index on.
func (l *diskLog) save(hardState *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	if !raft.IsEmptyHardState(hardState) {
		l.hardState = hardState
	}
	if !sync && len(entries) == 0 {
		return nil // Only the commit index changed, and the leader repeats it.
	}
	records := encodeRecords(entries, l.hardState)
	if err := l.disk.AppendRecords(records); err != nil {
		return fmt.Errorf("write Raft log: %w", err)
	}
	for index, entry := range entries {
		l.appendSummary(records[index], entry)
	}
	return nil
}

func (l *diskLog) appendSummary(record segment.Record, cached *raftpb.Entry) {
	l.truncate(record.Index)
	size := int64(len(record.Data) + entryOverheadBytes)
	l.summaries = append(l.summaries, entrySummary{record.Term, size, record.Start, cached})
	l.sizeBytes += size
}

// truncate forgets the entries from index on.
func (l *diskLog) truncate(index uint64) {
	keptCount := int(index - l.base.Index - 1)
	for _, summary := range l.summaries[keptCount:] {
		l.sizeBytes -= summary.size
	}
	l.summaries = slices.Delete(l.summaries, keptCount, len(l.summaries))
}

func (l *diskLog) getSummary(index uint64) *entrySummary { return &l.summaries[index-l.base.Index-1] }

// apply writes the next entry, after which the voters are those of state, to the rows.
func (l *diskLog) apply(entry *raftpb.Entry, state *raftpb.ConfState) error {
	applied := &raftpb.SnapshotMetadata{Index: new(entry.GetIndex()), Term: new(entry.GetTerm()), ConfState: state}
	record, summary := encodeEntry(entry), l.getSummary(entry.GetIndex())
	record.Start = summary.start
	if err := l.disk.Apply(record, encodePosition(applied)); err != nil {
		return err
	}
	if l.applied = applied; summary.cached != nil {
		l.cachedBytes += summary.size
	}
	for l.cachedBytes > maxCachedBytes {
		l.evictEntry(max(l.uncachedIndex, l.base.Index) + 1)
	}
	if record.Kind == segment.KindConfiguration {
		// A founder whose log lost this entry would take itself for the only voter again.
		return l.disk.Flush()
	}
	return nil
}

// evictEntry drops an applied entry from memory.
func (l *diskLog) evictEntry(index uint64) {
	if summary := l.getSummary(index); summary.cached != nil {
		summary.cached, l.cachedBytes = nil, l.cachedBytes-summary.size
	}
	l.uncachedIndex = index
}

// raiseTerm moves to term, with no vote, if it is later. The next save writes it.
func (l *diskLog) raiseTerm(term uint64) {
	if term > l.hardState.GetTerm() {
		l.hardState = &raftpb.HardState{Term: &term, Commit: new(l.hardState.GetCommit())}
	}
}

// rewrite starts the log again at its end, with only the entries that are not applied.
func (l *diskLog) rewrite() error {
	var entries []*raftpb.Entry
	for index := l.applied.GetIndex() + 1; index <= l.getLastID().Index; index++ {
		entries = append(entries, l.getSummary(index).cached)
	}
	records := encodeRecords(entries, l.hardState)
	l.base, l.summaries, l.sizeBytes, l.cachedBytes = l.getAppliedID(), nil, 0, 0
	if err := l.disk.ResetLog(encodePosition(l.applied), l.base.Term, l.base.Index, records...); err != nil {
		return fmt.Errorf("write Raft log: %w", err)
	}
	for index, entry := range entries {
		l.appendSummary(records[index], entry)
	}
	l.start = records[0].Start
	return nil
}

// compact removes the oldest entries, up to lastIndex at most, while the log has
// more than sizeBytes or they are in a segment before firstSegment.
func (l *diskLog) compact(lastIndex uint64, sizeBytes int64, firstSegment uint64) error {
	previous := l.base
	for l.base.Index < lastIndex && (l.sizeBytes > sizeBytes || l.summaries[0].start.Segment < firstSegment) {
		l.evictEntry(l.base.Index + 1)
		l.base, l.sizeBytes = entryID{l.summaries[0].term, l.base.Index + 1}, l.sizeBytes-l.summaries[0].size
		l.summaries = l.summaries[1:]
	}
	switch {
	case len(l.summaries) == 0 && (l.base != previous || l.start.Segment < firstSegment),
		len(l.summaries) > 0 && l.base.Index == l.applied.GetIndex() && l.summaries[0].start.Segment < firstSegment:
		return l.rewrite()
	case len(l.summaries) == 0 || l.summaries[0].start == l.start:
		return nil
	}
	l.start = l.summaries[0].start
	return l.disk.SetLogStart(store.LogStart{Position: l.start, Term: l.base.Term, Index: l.base.Index})
}

func (l *diskLog) getAppliedID() entryID { return entryID{l.applied.GetTerm(), l.applied.GetIndex()} }

func (l *diskLog) getLastID() entryID {
	if len(l.summaries) == 0 {
		return l.base
	}
	return entryID{l.summaries[len(l.summaries)-1].term, l.base.Index + uint64(len(l.summaries))}
}

func (l *diskLog) contains(id entryID) bool {
	term, err := l.Term(id.Index)
	return err == nil && term == id.Term
}

func (l *diskLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, raftpb.EnsureConfState(l.applied.GetConfState()), nil
}

func (l *diskLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

func (l *diskLog) LastIndex() (uint64, error) { return l.getLastID().Index, nil }

func (l *diskLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastID().Index:
		return 0, raft.ErrUnavailable
	}
	return l.getSummary(index).term, nil
}

// Entries reports an applied entry that cannot be read intact as compacted, so
// the follower that needs it gets a snapshot.
func (l *diskLog) Entries(lowIndex, highIndex, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if lowIndex <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	var size uint64
	for index := lowIndex; index < highIndex; index++ {
		summary := l.getSummary(index)
		if size += uint64(summary.size); size > maxSize && len(entries) > 0 {
			break
		}
		entry := summary.cached
		if entry == nil {
			record, err := l.disk.ReadRecord(summary.start)
			if err != nil || record.IsPayloadDamaged {
				return nil, raft.ErrCompacted
			}
			entry = decodeEntry(record)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Snapshot returns only the position. The store's files travel separately.
func (l *diskLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: proto.CloneOf(l.applied)}, nil
}
