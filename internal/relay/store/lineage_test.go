package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

func openInNewEpoch(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	s := openTestStore(t, fileSystem)
	require.NoError(t, s.BeginEpoch(t.Context()))
	return s
}

// commitRow returns the position of a new commit.
func commitRow(t *testing.T, s *Store) api.Position {
	t.Helper()
	require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return incrementRow(tx, 0) }))
	return s.GetPosition()
}

func TestLineageOfACopyContainsExactlyItsCommits(t *testing.T) {
	original := vfs.NewCrashableMem()
	s := openInNewEpoch(t, original)
	copiedPosition := commitRow(t, s)
	firstCopy, secondCopy := original.CrashClone(vfs.CrashCloneCfg{}), original.CrashClone(vfs.CrashCloneCfg{})
	lostPosition := commitRow(t, s)
	require.NoError(t, s.Close())
	if lineage := openInNewEpoch(t, original).GetLineage(); !lineage.Contains(copiedPosition) || !lineage.Contains(lostPosition) {
		t.Errorf("lineage %v after a restart lacks %v or %v", lineage, copiedPosition, lostPosition)
	}
	forkPosition := commitRow(t, openInNewEpoch(t, firstCopy))

	// An offline command commits without an epoch.
	offline := openTestStore(t, secondCopy)
	for range 3 {
		commitRow(t, offline)
	}
	require.NoError(t, offline.Close())
	lineage := openInNewEpoch(t, secondCopy).GetLineage()
	if !lineage.Contains(copiedPosition) || lineage.Contains(lostPosition) || lineage.Contains(forkPosition) {
		t.Errorf("lineage of the copy is %v, expected %v without %v and %v", lineage, copiedPosition, lostPosition, forkPosition)
	}
	if lineage := openInNewEpoch(t, vfs.NewMem()).GetLineage(); lineage.Contains(copiedPosition) {
		t.Errorf("lineage of an empty disk is %v, expected it to lack %v", lineage, copiedPosition)
	}
}

func TestLineageKeepsTheNewestEpochs(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	var positions []api.Position
	for range api.MaxEpochCount + 3 {
		require.NoError(t, s.BeginEpoch(t.Context()))
		positions = append(positions, commitRow(t, s))
	}
	for index, position := range positions {
		if isContained := s.GetLineage().Contains(position); isContained != (index >= 3) {
			t.Errorf("lineage contains epoch %d of %d: %v", index, len(positions), isContained)
		}
	}
}

func TestPositionCoversCallbacksAndViews(t *testing.T) {
	s := openInNewEpoch(t, vfs.NewMem())
	previous := s.GetPosition()
	var inCallback, inView api.Position
	require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
		tx.OnCommit(func() { inCallback = s.GetPosition() })
		return incrementRow(tx, 0)
	}))
	require.NoError(t, s.Update(t.Context(), func(*Tx) error { return nil }))
	require.NoError(t, s.View(t.Context(), func(reader Reader) (err error) {
		inView, err = ReadPosition(reader)
		return err
	}))
	expected := api.Position{Epoch: previous.Epoch, Sequence: previous.Sequence + 1}
	if inCallback != expected || inView != expected || s.GetPosition() != expected {
		t.Errorf("positions are %v in the callback, %v in the view and %v afterwards, expected %v", inCallback, inView, s.GetPosition(), expected)
	}
}

func TestLineageOfASnapshotNamesTheStartOfItsRun(t *testing.T) {
	original, start := vfs.NewCrashableMem(), uint64(time.Now().Unix())
	s := openInNewEpoch(t, original)
	snapshot := original.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, s.Close())
	if actual := openInNewEpoch(t, original).GetLineage().GetCrashedRunStart(); actual != 0 {
		t.Errorf("GetCrashedRunStart after a clean stop = %d, expected 0", actual)
	}
	end := uint64(time.Now().Unix())
	require.NoError(t, openTestStore(t, snapshot).Close()) // An offline command.
	for range 2 {
		s = openInNewEpoch(t, snapshot)
		if actual := s.GetLineage().GetCrashedRunStart(); actual < start || actual > end {
			t.Errorf("GetCrashedRunStart of the snapshot = %d, expected %d to %d", actual, start, end)
		}
		require.NoError(t, s.Close())
	}
}
