package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

const (
	// truncationStateName exists while the write-ahead log may hold deleted content. Each deletion
	// gives it a new value.
	truncationStateName = "log_truncation"

	// snapshotLockName is held by Export, and so while a temporary copy of the profile exists.
	snapshotLockName = "snapshot"
)

// temporaryNamePattern matches the files of such a copy, and the symbolic link to it in the
// profile's directory.
var temporaryNamePattern = regexp.MustCompile(`^\.vostok-[0-9]+\.tmp(-wal|-shm|-journal|-link)?$`)

func (tx *Tx) requestLogTruncation() error {
	tx.Notify(TopicChat)
	return tx.PutState(truncationStateName, State{Format: 1, Value: []byte(rand.Text())})
}

// EraseDeletedContent removes the copies of content that any process has deleted: earlier versions
// of pages in the write-ahead log, and the snapshots that killed processes have left.
func (s *Store) EraseDeletedContent(ctx context.Context) error {
	return errors.Join(s.truncateLog(ctx), s.removeAbandonedSnapshots())
}

func (s *Store) truncateLog(ctx context.Context) error {
	var request State
	err := s.View(ctx, func(tx *Tx) (err error) {
		request, _, err = tx.GetState(truncationStateName)
		return err
	})
	if err != nil || request.Value == nil {
		return err
	}
	if isEmpty, err := s.emptyLog(); err != nil || !isEmpty {
		return err
	}
	return s.Update(ctx, func(tx *Tx) error {
		if current, _, err := tx.GetState(truncationStateName); err != nil || !bytes.Equal(current.Value, request.Value) {
			return err
		}
		return tx.DeleteState(truncationStateName)
	})
}

// emptyLog empties the write-ahead log, unless another process keeps it busy.
func (s *Store) emptyLog() (isEmpty bool, err error) {
	err = s.useConnection(func() (err error) {
		isEmpty, err = s.checkpointLog("TRUNCATE")
		return err
	})
	return isEmpty, err
}

func isTemporaryPath(path string) bool {
	return temporaryNamePattern.MatchString(filepath.Base(path))
}

func (s *Store) removeAbandonedSnapshots() error {
	entries, err := os.ReadDir(s.directory)
	var paths []string
	for _, entry := range entries {
		path := filepath.Join(s.directory, entry.Name())
		if !isTemporaryPath(path) {
			continue
		}
		if target, _ := os.Readlink(path); isTemporaryPath(target) {
			paths = append(paths, target, target+"-wal", target+"-shm", target+"-journal")
		}
		paths = append(paths, path)
	}
	if err != nil || len(paths) == 0 {
		return err
	}
	unlock, err := s.TryLock(snapshotLockName)
	if errors.Is(err, ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
