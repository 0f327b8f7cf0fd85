package machine

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// undoEntry reverts one write. Each file with unsynced writes has an undo log
// of such entries, one JSON line each, written before the write itself.
type undoEntry struct {
	Path string
	// Size is the file's size before the write.
	Size int64
	// Data is what the write replaced at Offset.
	Offset int64
	Data   []byte
}

func (m *Machine) getUndoPath(path string) string {
	return filepath.Join(m.directory, undoDirectoryName, fmt.Sprintf("%x", sha256.Sum256([]byte(path))))
}

func (m *Machine) appendUndo(entry undoEntry) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(m.getUndoPath(entry.Path), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// The leading newline ends a line that a killed process left incomplete.
	_, err = log.Write(slices.Concat([]byte{'\n'}, line))
	return errors.Join(err, log.Close())
}

// discardUndo follows a sync or the removal of a file.
func (m *Machine) discardUndo(path string) error {
	if err := os.Remove(m.getUndoPath(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RevertUnsyncedWrites returns every file to its content at its last sync, as a
// power failure can, and returns the number of reverted writes. The process
// must have exited. Creations, renames and removals stay.
func (c *Controller) RevertUnsyncedWrites() (writeCount int, err error) {
	logs, err := filepath.Glob(filepath.Join(c.directory, undoDirectoryName, "*"))
	if err != nil {
		return 0, err
	}
	for _, log := range logs {
		content, err := os.ReadFile(log)
		if err != nil {
			return 0, err
		}
		for _, line := range slices.Backward(bytes.Split(content, []byte{'\n'})) {
			var entry undoEntry
			if json.Unmarshal(line, &entry) != nil {
				continue // The process was killed before this write.
			}
			if err := entry.revert(); err == nil {
				writeCount++
			} else if !errors.Is(err, fs.ErrNotExist) {
				return 0, err
			}
		}
	}
	return writeCount, c.KeepUnsyncedWrites()
}

// KeepUnsyncedWrites treats all writes so far as synced. The process must have
// exited. Call it before replacing the process's files.
func (c *Controller) KeepUnsyncedWrites() error {
	directory := filepath.Join(c.directory, undoDirectoryName)
	return errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
}

func (e undoEntry) revert() error {
	file, err := os.OpenFile(e.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(e.Data, e.Offset)
	return errors.Join(err, file.Truncate(e.Size), file.Close())
}
