package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"example.org/vostok/internal/sim/machine"
)

// faultyDisk is a directory in which SQLite's operations can fail.
type faultyDisk struct {
	directory string
	mutex     sync.Mutex
	failing   []machine.SQLiteOperation
	// successCount is the number of those operations that still succeed.
	successCount int
}

func newFaultyDisk(t *testing.T) *faultyDisk {
	disk := &faultyDisk{directory: t.TempDir()}
	err := machine.InjectSQLiteFaults(disk.directory, func(operation machine.SQLiteOperation) bool {
		disk.mutex.Lock()
		defer disk.mutex.Unlock()
		if !slices.Contains(disk.failing, operation) {
			return false
		}
		disk.successCount--
		return disk.successCount < 0
	})
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func (d *faultyDisk) failAfter(successCount int, operations ...machine.SQLiteOperation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.successCount, d.failing = successCount, operations
}

// copyAsAfterKill copies the page cache of an open profile, without the index that the next process rebuilds.
func copyAsAfterKill(t *testing.T, from, to string) string {
	for _, name := range []string{databaseFileName, databaseFileName + "-wal"} {
		content, err := os.ReadFile(filepath.Join(from, name))
		if err = errors.Join(err, os.WriteFile(filepath.Join(to, name), content, privateFileMode)); err != nil {
			t.Fatal(err)
		}
	}
	return to
}

func putEmptyState(name string) func(*Tx) error {
	return func(tx *Tx) error { return tx.PutState(name, State{}) }
}

func hasState(t *testing.T, s *Store, name string) (found bool) {
	t.Helper()
	err := s.View(t.Context(), func(tx *Tx) (err error) {
		_, found, err = tx.GetState(name)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestCommitWhoseSyncFailsIsNotRecovered(t *testing.T) {
	// The first commit of a log syncs its header too.
	for _, checkpointMode := range []string{"", "PASSIVE", "TRUNCATE"} {
		for successCount := range 3 {
			t.Run(fmt.Sprintf("checkpoint %q and %d syncs", checkpointMode, successCount), func(t *testing.T) {
				disk := newFaultyDisk(t)
				s := createStore(t, disk.directory)
				mustUpdate(t, s, putEmptyState("earlier"))
				if checkpointMode != "" {
					if _, err := s.checkpointLog(checkpointMode); err != nil {
						t.Fatal(err)
					}
				}
				disk.failAfter(successCount, machine.SQLiteSync)
				err := s.Update(t.Context(), putEmptyState("later"))
				if successCount == 0 && !errors.Is(err, ErrDatabase) {
					t.Fatalf("Update = %v, expected ErrDatabase", err)
				}
				next := openStore(t, copyAsAfterKill(t, disk.directory, t.TempDir()))
				if hasEarlier, hasLater := hasState(t, next, "earlier"), hasState(t, next, "later"); !hasEarlier || hasLater != (err == nil) {
					t.Errorf("Update = %v; the next process has the earlier commit: %t, and this one: %t", err, hasEarlier, hasLater)
				}
			})
		}
	}
}

func TestRecoveredCommitIsDurableOnlyAfterASync(t *testing.T) {
	killed, disk := t.TempDir(), newFaultyDisk(t)
	mustUpdate(t, createStore(t, killed), putEmptyState("recovered"))
	disk.failAfter(0, machine.SQLiteSync)
	s := openStore(t, copyAsAfterKill(t, killed, disk.directory))
	if err := s.MakeDurable(); !errors.Is(err, ErrDatabase) || !hasState(t, s, "recovered") {
		t.Errorf("MakeDurable = %v, expected ErrDatabase from a readable profile", err)
	}
	disk.failAfter(0)
	if err := s.MakeDurable(); err != nil {
		t.Errorf("MakeDurable = %v after the disk has recovered", err)
	}
}

func TestProfileOnAFullDiskIsReadable(t *testing.T) {
	disk := newFaultyDisk(t)
	created := createStore(t, disk.directory)
	mustUpdate(t, created, putEmptyState("earlier"))
	if err := created.Close(); err != nil {
		t.Fatal(err)
	}
	disk.failAfter(0, machine.SQLiteWrite, machine.SQLiteMapIndex)
	first, second := openStore(t, disk.directory), openStore(t, disk.directory)
	var snapshot bytes.Buffer
	if err := first.WriteSnapshot(t.Context(), &snapshot); err != nil || !hasState(t, second, "earlier") {
		t.Fatalf("WriteSnapshot = %v, expected a profile that two processes can read", err)
	}
	restored, err := Import(t.Context(), t.TempDir(), &snapshot, putEmptyState("imported"))
	if !hasState(t, closeOnCleanup(t, restored, err), "earlier") {
		t.Error("the snapshot lacks the state")
	}
	if err := first.Update(t.Context(), putEmptyState("refused")); !errors.Is(err, ErrDatabase) {
		t.Errorf("Update = %v, expected ErrDatabase", err)
	}
	disk.failAfter(0)
	if mustUpdate(t, first, putEmptyState("later")); !hasState(t, second, "later") || hasState(t, second, "refused") {
		t.Error("the processes do not share exactly the commit that followed the full disk")
	}
}

func TestFailedImportLeavesNoProfile(t *testing.T) {
	var snapshot bytes.Buffer
	if err := createStore(t, t.TempDir()).WriteSnapshot(t.Context(), &snapshot); err != nil {
		t.Fatal(err)
	}
	for _, operation := range []machine.SQLiteOperation{machine.SQLiteSync, machine.SQLiteWrite, machine.SQLiteMapIndex} {
		disk := newFaultyDisk(t)
		for successCount := 0; ; successCount++ {
			disk.failAfter(successCount, operation)
			s, err := Import(t.Context(), disk.directory, bytes.NewReader(snapshot.Bytes()), putEmptyState("imported"))
			if disk.failAfter(0); err == nil {
				if !hasState(t, closeOnCleanup(t, s, nil), "imported") {
					t.Errorf("operation %d fails after %d: the profile lacks the edit", operation, successCount)
				}
				break
			}
			if paths, _ := filepath.Glob(filepath.Join(disk.directory, "*")); len(paths) > 0 {
				t.Fatalf("operation %d fails after %d: Import = %v, and has left %v", operation, successCount, err, paths)
			}
		}
	}
}
