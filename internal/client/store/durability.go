package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"example.org/vostok/internal/bytesize"
)

// MakeDurable returns nil once every transaction that this Store has read survives a power failure.
// A process that is killed before its fsync leaves a commit that the next one sees, although it is only
// in the page cache. So a relay may be told to delete mail only after this call, which is free unless
// the disk has failed.
func (s *Store) MakeDurable() error {
	return s.useConnection(func() error {
		if s.isDurable {
			return nil
		}
		err := s.commitWithoutChange()
		s.isDurable = err == nil
		return err
	})
}

// commitWithoutChange appends a commit to the write-ahead log, and syncs the whole log.
func (s *Store) commitWithoutChange() error {
	tx := &Tx{store: s}
	return tx.run("BEGIN IMMEDIATE", func(tx *Tx) error {
		version, err := tx.getSchemaVersion()
		if err != nil {
			return err
		}
		return tx.executeScript(fmt.Sprintf("PRAGMA user_version = %d", version))
	})
}

// discardFailedWrite removes the pages of a failed transaction from the write-ahead log. They fill
// the disk, and if only their fsync has failed, the next process would recover them as a commit.
//
// Both steps have that effect even while fsync fails: the first if the log has no earlier commit,
// and the second otherwise, because it overwrites the first of those pages.
func (s *Store) discardFailedWrite() {
	if isComplete, _ := s.checkpointLog("TRUNCATE"); !isComplete {
		_ = s.commitWithoutChange() // The caller reports the failure of the disk.
	}
}

// checkpointLog syncs the write-ahead log and copies it to the database file. Another process can
// keep that from completing.
func (s *Store) checkpointLog(mode string) (isComplete bool, err error) {
	var isBusy bool
	var pageCount, copiedCount int
	err = s.connection.QueryRowContext(context.Background(), "PRAGMA wal_checkpoint("+mode+")").Scan(&isBusy, &pageCount, &copiedCount)
	return err == nil && !isBusy && copiedCount == pageCount, wrapDatabaseError(err)
}

// CheckFreeSpace returns an error that wraps ErrDatabase if the file system reports fewer than size free bytes.
func (s *Store) CheckFreeSpace(size int64) error {
	if free, isKnown := getFreeSpace(s.directory); isKnown && free < size {
		return fmt.Errorf("%w: the disk of %s has %s free, but needs %s", ErrDatabase, s.directory, bytesize.Format(free), bytesize.Format(size))
	}
	return nil
}

// CheckWritable is CheckFreeSpace, and then writes size bytes to a temporary file.
func (s *Store) CheckWritable(size int64) error {
	if err := s.CheckFreeSpace(size); err != nil {
		return err
	}
	// Only a write shows a quota or a failing disk.
	file, err := os.CreateTemp(s.directory, ".vostok-*.probe")
	if err != nil {
		return wrapDatabaseError(err)
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.CopyN(file, zeroReader{}, size)
	}
	return wrapDatabaseError(errors.Join(err, file.Sync(), file.Close()))
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
