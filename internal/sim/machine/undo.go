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
	// Size is the file's size before the write.
	Size int64
	// Data is what the write replaced at Offset.
	Offset int64
	Data   []byte
}

func (m *Machine) appendUndo(entry undoEntry) error {
	line, err := json.Marshal(entry)
	if err == nil {
		// The leading newline ends a line that a killed process left incomplete.
		_, err = m.undoLog.Write(slices.Concat([]byte{'\n'}, line))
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
	isSynced := map[string]bool{}
	for _, line := range slices.Backward(bytes.Split(log, []byte{'\n'})) {
		var entry undoEntry
		if json.Unmarshal(line, &entry) != nil {
			continue // The process was killed before this write.
		}
		if isSynced[entry.Path] = isSynced[entry.Path] || entry.IsSynced; isSynced[entry.Path] {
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

func (e undoEntry) revert() error {
	file, err := os.OpenFile(e.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(e.Data, e.Offset)
	return errors.Join(err, file.Truncate(e.Size), file.Close())
}
