package store

import (
	"errors"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/store/segment"
)

// runMarkerPrefix is followed by a Unix time in the name of the runMarker.
const runMarkerPrefix = "RUNNING-"

// runMarker is an empty file that exists while a Disk is open, and so also after a crash and in a snapshot
// of a running relay. Once a Disk has found one, it stays.
type runMarker struct {
	// crashedRunStart is the time in the name of the file that was found, or 0.
	crashedRunStart uint64
	// createdPath is empty if a file was found.
	createdPath string
}

// openRunMarker finds the marker in the Disk's directory, or creates it durably.
func (d *Disk) openRunMarker() error {
	names, err := d.options.FS.List(d.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if suffix, found := strings.CutPrefix(name, runMarkerPrefix); found {
			d.runMarker.crashedRunStart, err = strconv.ParseUint(suffix, 10, 64)
			return err
		}
	}
	path := d.fs.PathJoin(d.directory, runMarkerPrefix+strconv.FormatInt(max(d.options.Clock.Now().Unix(), 1), 10))
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.runMarker.createdPath = path
	return errors.Join(file.Close(), segment.SyncDirectory(d.options.FS, d.directory))
}

// removeRunMarker needs no fsync and ignores a failure: a marker that stays only counts as a crash.
func (d *Disk) removeRunMarker() {
	if d.runMarker.createdPath != "" {
		_ = d.options.FS.Remove(d.runMarker.createdPath)
	}
}
