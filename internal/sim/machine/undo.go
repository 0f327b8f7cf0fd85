package machine

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// undoEntry is one JSON line of the undo log. It precedes the write that it
// reverts, or else says that a file was synced or removed.
type undoEntry struct {
	Path     string
	IsSynced bool `json:",omitempty"`
	// AreFilesSynced says that every file in the directory Path was synced.
	AreFilesSynced bool `json:",omitempty"`
	// Size is the file's size before the write.
	Size int64
	// Data is what the write replaced at Offset.
	Offset int64
	Data   []byte
}

func (m *Machine) appendUndo(entry undoEntry) error { return entry.appendTo(m.undoLog) }

func (e undoEntry) appendTo(log *os.File) error {
	line, err := json.Marshal(e)
	if err == nil {
		// The leading newline ends a line that a killed process left incomplete.
		_, err = log.Write(slices.Concat([]byte{'\n'}, line))
	}
	return err
}

// discardUndo follows a sync or the removal of a file.
func (m *Machine) discardUndo(path string) error {
	return m.appendUndo(undoEntry{Path: path, IsSynced: true})
}

// RevertUnsyncedWrites returns every file to its content at its last sync, as a
// power failure can, and returns the number of reverted writes. The process
// must have exited. Creations, renames and removals stay.
func (c *Controller) RevertUnsyncedWrites() (writeCount int, err error) {
	log, err := os.ReadFile(filepath.Join(c.directory, undoFileName))
	if err != nil {
		return 0, err
	}
	isSynced, areFilesSynced := map[string]bool{}, map[string]bool{}
	for _, line := range slices.Backward(bytes.Split(log, []byte{'\n'})) {
		var entry undoEntry
		if json.Unmarshal(line, &entry) != nil {
			continue // The process was killed before this write.
		}
		if entry.AreFilesSynced {
			areFilesSynced[entry.Path] = true
			continue
		}
		if isSynced[entry.Path] = isSynced[entry.Path] || entry.IsSynced; isSynced[entry.Path] || areFilesSynced[filepath.Dir(entry.Path)] {
			continue
		}
		if err := entry.revert(); err == nil {
			writeCount++
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return writeCount, c.KeepUnsyncedWrites()
}

// KeepUnsyncedWrites treats all writes so far as synced. The process must have
// exited. Call it before replacing the process's files.
func (c *Controller) KeepUnsyncedWrites() error {
	return os.WriteFile(filepath.Join(c.directory, undoFileName), nil, 0o600)
}

// SyncDirectory treats the writes so far to the files in directory as synced. Call
// it after another process has written and synced those files.
func (c *Controller) SyncDirectory(directory string) error {
	// SQLite resolves symbolic links in the paths that the log has.
	directory, err := filepath.Abs(directory)
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(c.directory, undoFileName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(undoEntry{Path: directory, AreFilesSynced: true}.appendTo(log), log.Close())
}

func (e undoEntry) revert() error {
	file, err := os.OpenFile(e.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(e.Data, e.Offset)
	return errors.Join(err, file.Truncate(e.Size), file.Close())
}
