package store

import (
	"context"
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mirrorLog applies each group to all its stores, unless err is set.
type mirrorLog struct {
	stores   []*Store
	position byte
	err      error
}

func (l *mirrorLog) Commit(changes []byte) error {
	if l.err != nil {
		return l.err
	}
	l.position++
	var errs []error
	for _, s := range l.stores {
		errs = append(errs, s.Apply(changes, []byte{l.position}))
	}
	return errors.Join(errs...)
}

func (l *mirrorLog) Confirm(context.Context) error { return l.err }

func TestLogCarriesAllWritesAcrossLeaderChanges(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	first, second := openTestStore(t, vfs.NewMem()), openTestStore(t, fileSystem)
	log := &mirrorLog{stores: []*Store{first, second}}
	var blob BlobID
	for _, leader := range []*Store{first, second, first} {
		leader.SetLog(log)
		requireNoError(t, leader.Update(t.Context(), func(tx *Tx) (err error) {
			blob, err = tx.PutBlob([]byte("body"), 1)
			return errors.Join(err, incrementRow(tx, 0))
		}))
	}
	requireNoError(t, second.Sync())
	recovered := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	position, err := recovered.GetPosition()
	requireNoError(t, err)
	if rows := readRows(t, recovered); rows[0] != 3 || blob>>1 != 3 || string(position) != "\x03" {
		t.Fatalf("rows %v, blob number %d and position %v, expected 3 for each", rows, blob>>1, position)
	}
	requireNoError(t, recovered.Verify(t.Context()))
}

func TestFailedLogLeavesNoCachedWrites(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	cache := NewCache[int](1<<20, 8)
	s.SetLog(&mirrorLog{err: errAborted})
	for _, err := range []error{
		s.Update(t.Context(), func(*Tx) error { return nil }),
		s.View(t.Context(), func(Reader) error { return nil }),
		s.Update(t.Context(), func(tx *Tx) error { cache.Put(tx, "key", 1); return incrementRow(tx, 0) }),
	} {
		if !errors.Is(err, errAborted) {
			t.Fatalf("call returned %v, expected the log's error", err)
		}
	}
	s.SetLog(nil)
	requireNoError(t, s.Update(t.Context(), func(tx *Tx) error {
		if _, found := cache.Get(tx, "key"); found {
			t.Error("the cache kept a value of a failed commit")
		}
		return incrementRow(tx, 0)
	}))
	if rows := readRows(t, s); !maps.Equal(rows, map[int]uint64{0: 1}) {
		t.Fatalf("rows are %v, expected one increment", rows)
	}
}

func TestCheckpointHasFlushedAndUnflushedBlobs(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	for index := range 30 {
		requireNoError(t, s.Update(t.Context(), putTestBlob))
		if index == 28 {
			requireNoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}
	}
	requireNoError(t, errors.Join(s.Checkpoint("copy"), s.Close(), fileSystem.RemoveAll("store"), fileSystem.Rename("copy", "store")))
	restored := openTestStore(t, fileSystem)
	requireNoError(t, restored.Verify(t.Context()))
	if rows, fileCount := readRows(t, restored), restored.db.Metrics().BlobFiles.LiveCount; rows[0] != 30 || fileCount == 0 {
		t.Fatalf("the copy has %d transactions and %d blob files, expected 30 and some", rows[0], fileCount)
	}
}
