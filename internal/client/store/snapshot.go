package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"modernc.org/sqlite"

	"example.org/vostok/internal/atomicfile"
)

const (
	// databaseHeader starts every SQLite file.
	databaseHeader     = "SQLite format 3\x00"
	databaseHeaderSize = 100
	// applicationIDOffset is the position of "PRAGMA application_id" in the file.
	applicationIDOffset = 68
	// exportApplicationID, "VLNK", distinguishes an export from a profile, which has 0.
	exportApplicationID = 0x564c4e4b
)

// ErrNotExport means that the input of Import is not the output of Export.
var ErrNotExport = errors.New("it is not a Vostok link file")

// Export writes a consistent copy of the profile to a private file at path,
// after edit has changed the copy. The file appears complete or not at all. It
// replaces only an empty file or an earlier export.
func (s *Store) Export(ctx context.Context, path string, edit func(*Tx) error) error {
	if err := s.CheckOutputPath(path); err != nil {
		return err
	}
	if err := atomicfile.CheckReplaceable(path, "link file", isExport); err != nil {
		return err
	}
	return s.installSnapshot(ctx, path, func(tx *Tx) error {
		return errors.Join(tx.setApplicationID(exportApplicationID), edit(tx))
	}, os.Rename)
}

// WriteSnapshot writes a consistent copy of the profile for Import. Its temporary file
// is in the profile's directory.
func (s *Store) WriteSnapshot(ctx context.Context, output io.Writer) error {
	return s.installSnapshot(ctx, GetDatabasePath(s.directory), func(*Tx) error { return nil }, func(temporaryPath, _ string) error {
		file, err := os.Open(temporaryPath)
		if err != nil {
			return err
		}
		_, err = io.Copy(output, file)
		return errors.Join(err, file.Close())
	})
}

// installSnapshot is installCopy for a copy of the profile. If the process is killed,
// EraseDeletedContent removes the temporary file.
func (s *Store) installSnapshot(ctx context.Context, path string, edit func(*Tx) error, install func(from, to string) error) error {
	unlock, err := s.Lock(ctx, snapshotLockName)
	if err != nil {
		return err
	}
	err = installCopy(ctx, path, func(target *os.File) error {
		// On a file system without symbolic links, only a copy in the profile's directory is found.
		_ = os.Symlink(target.Name(), filepath.Join(s.directory, filepath.Base(target.Name())+"-link"))
		return s.copyDatabase(target)
	}, edit, install)
	unlock()
	return errors.Join(err, s.removeAbandonedSnapshots())
}

// CheckOutputPath refuses an existing file in the profile's directory.
func (s *Store) CheckOutputPath(path string) error {
	// The profile's own files must not even be opened: closing one would release
	// this process's POSIX locks on it.
	if _, err := os.Lstat(path); err == nil {
		parent, parentErr := os.Stat(filepath.Dir(path))
		own, ownErr := os.Stat(s.directory)
		if parentErr == nil && ownErr == nil && os.SameFile(parent, own) {
			return fmt.Errorf("%s exists in the profile's directory; name another file", path)
		}
	}
	return nil
}

func isExport(content io.Reader) bool {
	var header [applicationIDOffset + 4]byte
	_, err := io.ReadFull(content, header[:])
	return err == nil && string(header[:len(databaseHeader)]) == databaseHeader &&
		binary.BigEndian.Uint32(header[applicationIDOffset:]) == exportApplicationID
}

// getDatabaseSize returns the size in bytes that the header of an SQLite file declares.
func getDatabaseSize(header []byte) int64 {
	const pageSizeOffset, pageCountOffset = 16, 28
	if len(header) < databaseHeaderSize {
		return databaseHeaderSize
	}
	return int64(binary.BigEndian.Uint16(header[pageSizeOffset:])) * int64(binary.BigEndian.Uint32(header[pageCountOffset:]))
}

func (tx *Tx) setApplicationID(id uint32) error {
	_, err := tx.execute(fmt.Sprintf("PRAGMA application_id = %d", id))
	return err
}

func (s *Store) copyDatabase(target *os.File) error {
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if s.connection == nil {
		return errClosed
	}
	return s.connection.Raw(func(driverConnection any) error {
		source := driverConnection.(interface {
			NewBackup(string) (*sqlite.Backup, error)
		})
		backup, err := source.NewBackup((&url.URL{Scheme: "file", Path: target.Name()}).String())
		if err != nil {
			return err
		}
		_, err = backup.Step(-1)
		return errors.Join(err, backup.Finish())
	})
}

// Import creates a profile in directory from the output of Export, after edit
// has changed the copy. It returns ErrProfileExists if there is a profile.
func Import(ctx context.Context, directory string, source io.Reader, edit func(*Tx) error) (*Store, error) {
	if err := CheckNoProfile(directory); err != nil {
		return nil, err
	}
	input := bufio.NewReader(source)
	if header, err := input.Peek(len(databaseHeader)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(header) != databaseHeader {
		return nil, ErrNotExport
	}
	if err := createPrivateDirectory(directory); err != nil {
		return nil, fmt.Errorf("create profile: %w", err)
	}
	// A failed Create leaves a database without a schema. SQLite would replay the
	// log of a deleted database into the new one.
	path := filepath.Join(directory, databaseFileName)
	for _, suffix := range []string{"-wal", "-shm", "-journal", ""} {
		if err := os.Remove(path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if err := atomicfile.SyncDirectory(directory); err != nil {
		return nil, err
	}
	fill := func(target *os.File) error {
		header, _ := input.Peek(databaseHeaderSize)
		expectedSize := getDatabaseSize(header)
		size, err := io.Copy(target, input)
		if err == nil && size < expectedSize {
			// SQLite would pad a short last page with zeros.
			return fmt.Errorf("the file is truncated: it has %d bytes, expected %d", size, expectedSize)
		}
		return err
	}
	err := installCopy(ctx, path, fill, func(tx *Tx) error {
		if err := tx.upgradeSchema(); err != nil {
			return err
		}
		if result, _, err := getRow(tx, decodeColumn[string], "PRAGMA quick_check(1)"); err != nil || result != "ok" {
			return errors.Join(fmt.Errorf("database is damaged: %s", result), err)
		}
		return errors.Join(tx.setApplicationID(0), edit(tx))
	}, os.Link)
	if err != nil {
		return nil, err
	}
	return Open(directory)
}

// installCopy builds a database in a temporary file beside path, and calls
// install with the names of both.
func installCopy(ctx context.Context, path string, fill func(*os.File) error, edit func(*Tx) error, install func(from, to string) error) error {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, ".vostok-*.tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // After a rename there is nothing to remove.
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	temporary, err := connect(directory, filepath.Base(file.Name()))
	if err != nil {
		return err
	}
	// The checkpoint moves the edit from the write-ahead log into the file.
	// Close would too, but reports no failure to do so.
	if err = temporary.Update(ctx, edit); err == nil {
		_, err = temporary.connection.ExecContext(ctx, "PRAGMA wal_checkpoint(TRUNCATE)")
	}
	if err := errors.Join(err, temporary.Close()); err != nil {
		return err
	}
	if err := install(file.Name(), path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}
