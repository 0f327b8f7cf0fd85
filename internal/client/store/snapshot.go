package store

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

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

// ErrNotSynced means that Export has written its file, but that a power failure may remove it.
var ErrNotSynced = errors.New("sync the directory of the file")

// Export writes a consistent copy of the profile to a private file at path, after edit has changed
// the copy. The file appears complete or not at all, and only after commit has succeeded. It replaces
// only an empty file or an earlier export.
func (s *Store) Export(ctx context.Context, path string, edit func(*Tx) error, commit func() error) error {
	if err := s.CheckOutputPath(path); err != nil {
		return err
	}
	if err := atomicfile.CheckReplaceable(path, "link file", isExport); err != nil {
		return err
	}
	unlock, err := s.Lock(ctx, snapshotLockName)
	if err != nil {
		return err
	}
	fill := func(target *os.File) error {
		// If the process is killed, EraseDeletedContent finds the temporary file by this link. On a file
		// system without symbolic links, it finds only one in the profile's directory.
		_ = os.Symlink(target.Name(), filepath.Join(s.directory, filepath.Base(target.Name())+"-link"))
		return s.WriteSnapshot(ctx, target)
	}
	err = installCopy(ctx, path, fill, func(tx *Tx) error {
		return errors.Join(tx.setApplicationID(exportApplicationID), edit(tx))
	}, func(from, to string) error {
		if err := commit(); err != nil {
			return err
		}
		return os.Rename(from, to)
	})
	unlock()
	_ = s.removeAbandonedSnapshots() // EraseDeletedContent tries again.
	return err
}

// ViewBetweenExports is View, but first waits for a running Export. So read sees either the
// effect of that Export's commit, or nothing that the copy of a later one lacks.
func (s *Store) ViewBetweenExports(ctx context.Context, read func(*Tx) error) error {
	unlock, err := s.waitForLock(ctx, snapshotLockName, unix.LOCK_SH)
	if err != nil {
		return err
	}
	defer unlock()
	return s.View(ctx, read)
}

// WriteSnapshot writes a consistent copy of the profile for Import. It needs no space on the
// profile's disk, and its own connection keeps a slow output from delaying other transactions.
func (s *Store) WriteSnapshot(ctx context.Context, output io.Writer) error {
	source := &Store{directory: s.directory, path: s.path}
	buffered := bufio.NewWriterSize(output, 1<<16)
	err := source.View(ctx, func(tx *Tx) error {
		return scanRows(tx, decodeColumn[[]byte], func(page []byte) error {
			_, err := buffered.Write(page)
			return cmp.Or(err, ctx.Err())
		}, "SELECT data FROM sqlite_dbpage ORDER BY pgno")
	})
	return errors.Join(cmp.Or(err, buffered.Flush()), source.Close())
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

// Import creates a profile in directory from the output of Export, after edit
// has changed the copy. It returns ErrProfileExists if there is a profile. After
// any other error, there is none.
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
	// A failed Create leaves a database without a schema.
	path := GetDatabasePath(directory)
	if err := removeDatabase(path); err != nil {
		return nil, err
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
	if err != nil && !errors.Is(err, ErrNotSynced) {
		return nil, err
	}
	var s *Store
	if err == nil {
		s, err = Open(directory)
	}
	if err != nil {
		return nil, errors.Join(err, removeDatabase(path))
	}
	return s, nil
}

// removeDatabase removes the log first, because SQLite would replay it into a new database at path.
func removeDatabase(path string) error {
	for _, suffix := range []string{"-wal", "-shm", "-journal", ""} {
		if err := os.Remove(path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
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
	defer func() { _ = removeDatabase(file.Name()) }() // After a rename there is nothing to remove.
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	temporary, err := newStore(directory, filepath.Base(file.Name()))
	if err != nil {
		return err
	}
	// The checkpoint moves the edit from the write-ahead log into the file.
	// Close would too, but reports no failure to do so.
	if err = temporary.Update(ctx, edit); err == nil {
		_, err = temporary.emptyLog()
	}
	if err := errors.Join(err, temporary.Close()); err != nil {
		return err
	}
	if err := install(file.Name(), path); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(directory); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSynced, err)
	}
	return nil
}
