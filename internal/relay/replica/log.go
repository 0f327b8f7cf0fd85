package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Keys of the log database. An entry's key is entryPrefix and its index.
const (
	formatKey    = "f"
	hardStateKey = "h"
	baseKey      = "b"
	entryPrefix  = 'e'
)

const (
	logFormatVersion = 1
	// entryOverheadBytes makes the size limit of the log bound its entry count too.
	entryOverheadBytes = 256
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

type entrySummary struct {
	term uint64
	size int64
}

// diskLog is the Raft log and the vote of one node. It implements raft.Storage,
// and belongs to the goroutine of the Raft loop.
type diskLog struct {
	db        *pebble.DB
	hardState *raftpb.HardState
	// applied is the position of the store, which is also the snapshot.
	applied *raftpb.SnapshotMetadata
	// base is the last entry that compaction has removed.
	base entryID
	// summaries[i] describes the entry with index base.Index+1+i.
	summaries []entrySummary
	sizeBytes int64
}

// openLog opens the log that continues a store at position applied. A log that
// does not contain that position belongs to another copy of the store, and is
// discarded.
func openLog(directory string, options *pebble.Options, applied *raftpb.SnapshotMetadata) (*diskLog, error) {
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open Raft log: %w", err)
	}
	l := &diskLog{db: db, hardState: &raftpb.HardState{}, applied: applied}
	if err = l.load(); err == nil && !l.contains(entryID{applied.GetTerm(), applied.GetIndex()}) {
		err = l.reset(applied)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log %s: %w", directory, err), db.Close())
	}
	// The commit index is written without an fsync, so the store may be ahead.
	l.hardState.Commit = new(min(max(l.hardState.GetCommit(), applied.GetIndex()), l.getLastID().Index))
	l.raiseTerm(l.getLastID().Term)
	return l, nil
}

func (l *diskLog) load() (err error) {
	iterator, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	if iterator.SeekGE([]byte(formatKey)) && string(iterator.Key()) == formatKey {
		if version := iterator.Value(); len(version) != 1 || version[0] != logFormatVersion {
			return fmt.Errorf("format version is %v, and this program supports version %d", version, logFormatVersion)
		}
	}
	// baseKey sorts before the entries.
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var entry raftpb.Entry
		switch key := iterator.Key(); {
		case string(key) == hardStateKey:
			err = proto.Unmarshal(iterator.Value(), l.hardState)
		case string(key) == baseKey:
			err = proto.Unmarshal(iterator.Value(), &entry)
			l.base = entryID{entry.GetTerm(), entry.GetIndex()}
		case key[0] == entryPrefix:
			err = proto.Unmarshal(iterator.Value(), &entry)
			if expected := l.getLastID().Index + 1; err == nil && entry.GetIndex() != expected {
				err = fmt.Errorf("found entry %d, expected entry %d", entry.GetIndex(), expected)
			}
			l.appendSummary(&entry)
		}
	}
	if err != nil {
		return err
	}
	return l.db.Set([]byte(formatKey), []byte{logFormatVersion}, pebble.NoSync)
}

func buildEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

// commitBatch writes batch, unless err is set, and releases it.
func (l *diskLog) commitBatch(batch *pebble.Batch, sync bool, err error) error {
	switch {
	case err != nil:
	case sync:
		// Unlike Commit, this pair returns an fsync error instead of exiting.
		if err = l.db.ApplyNoSyncWait(batch, pebble.Sync); err == nil {
			err = batch.SyncWait()
		}
	default:
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return fmt.Errorf("write Raft log: %w", err)
	}
	return batch.Close()
}

// save writes hardState, unless it is empty, and entries, which replace any
// entries from their first index on.
func (l *diskLog) save(hardState *raftpb.HardState, entries []*raftpb.Entry, sync bool) (err error) {
	if !raft.IsEmptyHardState(hardState) {
		l.hardState = hardState
	}
	if !sync && len(entries) == 0 {
		return nil // Only the commit index changed, and the leader repeats it.
	}
	batch := l.db.NewBatch()
	err = setMessage(batch, []byte(hardStateKey), l.hardState)
	if len(entries) > 0 && entries[0].GetIndex() <= l.getLastID().Index {
		err = errors.Join(err, batch.DeleteRange(buildEntryKey(entries[0].GetIndex()), buildEntryKey(math.MaxUint64), nil))
		keptCount := entries[0].GetIndex() - l.base.Index - 1
		for _, summary := range l.summaries[keptCount:] {
			l.sizeBytes -= summary.size
		}
		l.summaries = l.summaries[:keptCount]
	}
	for _, entry := range entries {
		err = errors.Join(err, setMessage(batch, buildEntryKey(entry.GetIndex()), entry))
		l.appendSummary(entry)
	}
	return l.commitBatch(batch, sync, err)
}

func (l *diskLog) appendSummary(entry *raftpb.Entry) {
	size := int64(len(entry.GetData()) + entryOverheadBytes)
	l.summaries = append(l.summaries, entrySummary{entry.GetTerm(), size})
	l.sizeBytes += size
}

// raiseTerm moves to term, with no vote, if it is later. The next save writes it.
func (l *diskLog) raiseTerm(term uint64) {
	if term > l.hardState.GetTerm() {
		l.hardState = &raftpb.HardState{Term: &term, Commit: new(l.hardState.GetCommit())}
	}
}

// reset empties the log, so that it continues a store at position applied.
func (l *diskLog) reset(applied *raftpb.SnapshotMetadata) error {
	l.applied, l.summaries, l.sizeBytes = applied, nil, 0
	l.hardState = &raftpb.HardState{Term: new(l.hardState.GetTerm()), Vote: new(l.hardState.GetVote()), Commit: new(applied.GetIndex())}
	return l.moveBase(entryID{applied.GetTerm(), applied.GetIndex()}, math.MaxUint64)
}

// compact removes the oldest entries, up to lastIndex at most, until the log
// has no more than sizeBytes. The store must have those entries durably.
func (l *diskLog) compact(lastIndex uint64, sizeBytes int64) error {
	base := l.base
	for base.Index < lastIndex && l.sizeBytes > sizeBytes {
		base = entryID{l.summaries[0].term, base.Index + 1}
		l.sizeBytes -= l.summaries[0].size
		l.summaries = l.summaries[1:]
	}
	if base == l.base {
		return nil
	}
	return l.moveBase(base, base.Index+1)
}

// moveBase records base and deletes the entries before endIndex.
func (l *diskLog) moveBase(base entryID, endIndex uint64) error {
	l.base = base
	batch := l.db.NewBatch()
	return l.commitBatch(batch, true, errors.Join(
		batch.DeleteRange(buildEntryKey(0), buildEntryKey(endIndex), nil),
		setMessage(batch, []byte(baseKey), &raftpb.Entry{Term: &base.Term, Index: &base.Index}),
		setMessage(batch, []byte(hardStateKey), l.hardState)))
}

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
	return l.summaries[index-l.base.Index-1].term, nil
}

func (l *diskLog) Entries(lowIndex, highIndex, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if lowIndex <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	var size uint64
	for index := lowIndex; index < highIndex; index++ {
		value, closer, err := l.db.Get(buildEntryKey(index))
		if err != nil {
			return nil, fmt.Errorf("read Raft log entry %d: %w", index, err)
		}
		if size += uint64(len(value)); size > maxSize && len(entries) > 0 {
			return entries, closer.Close()
		}
		entry := &raftpb.Entry{}
		if err := errors.Join(proto.Unmarshal(value, entry), closer.Close()); err != nil {
			return nil, fmt.Errorf("read Raft log entry %d: %w", index, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Snapshot returns only the position. The store's files travel separately.
func (l *diskLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: proto.CloneOf(l.applied)}, nil
}
