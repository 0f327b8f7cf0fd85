package store

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

// connectionPragmas keep an open profile small, because one process may host
// thousands: 512 KiB of page cache and about 2 MiB of write-ahead log.
// synchronous(FULL) makes every commit durable. On macOS that also takes
// fullfsync, because fsync leaves the data in the drive's cache there.
const connectionPragmas = `
PRAGMA journal_mode(WAL);
PRAGMA synchronous(FULL);
PRAGMA fullfsync(ON);
PRAGMA secure_delete(ON); -- Deleted and expired messages must not stay in free pages.
PRAGMA wal_autocheckpoint(512);
PRAGMA journal_size_limit(4194304);` + defaultCachePragma

// The sizes of the page cache are in KiB.
const (
	defaultCachePragma = "PRAGMA cache_size(-512);"
	bulkCachePragma    = "PRAGMA cache_size(-32768);"
)

// newStore returns a Store that connects at its first transaction.
func newStore(directory, fileName string) (*Store, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, fmt.Errorf("open profile: %w", err)
	}
	return &Store{directory: directory, path: filepath.Join(directory, fileName)}, nil
}

// getErrorCode returns the extended result code of SQLite in err, or 0.
func getErrorCode(err error) int {
	if failure, isSQLite := errors.AsType[*sqlite.Error](err); isSQLite {
		return failure.Code()
	}
	return 0
}

// useConnection calls use with s.connection open and connectionMutex held.
func (s *Store) useConnection(use func() error) error {
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if s.isClosed {
		return errClosed
	}
	if s.connection == nil {
		if err := s.connect("NORMAL"); getErrorCode(err) == sqlite3.SQLITE_IOERR_SHMSIZE {
			return s.useExclusiveConnection(use)
		} else if err != nil {
			return err
		}
	}
	return use()
}

// useExclusiveConnection is for a disk that has no space for the shared index of the write-ahead log.
// An exclusive connection keeps that index in memory. It blocks all other processes, so it lasts
// only for this call of use.
func (s *Store) useExclusiveConnection(use func() error) error {
	// Two such connections would each wait for the other's read lock.
	directory, err := os.Open(s.directory)
	if err != nil {
		return wrapDatabaseError(err)
	}
	defer func() { _ = directory.Close() }() // It was only locked.
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return wrapDatabaseError(err)
	}
	if err := s.connect("EXCLUSIVE"); err != nil {
		return err
	}
	defer func() { _ = s.disconnect() }() // The commits of use are durable without it.
	return use()
}

func (s *Store) connect(lockingMode string) (err error) {
	if s.database, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: s.path}).String()); err != nil {
		return fmt.Errorf("open %s: %w", s.path, wrapDatabaseError(err))
	}
	s.statements, s.isDurable = make(map[string]*sql.Stmt), false
	if s.connection, err = s.database.Conn(context.Background()); err == nil {
		_, err = s.connection.ExecContext(context.Background(), "PRAGMA busy_timeout(60000); PRAGMA locking_mode("+lockingMode+");"+connectionPragmas)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", s.path, wrapDatabaseError(err)), s.disconnect())
	}
	return nil
}

func (s *Store) disconnect() (err error) {
	for _, statement := range s.statements {
		err = errors.Join(err, statement.Close())
	}
	if s.connection != nil {
		err = errors.Join(err, s.connection.Close())
	}
	if s.database != nil {
		err = errors.Join(err, s.database.Close())
	}
	s.database, s.connection, s.statements = nil, nil, nil
	return err
}

// Close waits for the running transaction and closes the database. Later
// transactions fail.
func (s *Store) Close() error {
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	s.isClosed = true
	return s.disconnect()
}
