// Package storetest damages the files of a store, without knowing their formats.
package storetest

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Action is a way to damage a file.
type Action string

// The actions.
const (
	Flip     Action = "flip"
	Truncate Action = "truncate"
	Delete   Action = "delete"
)

// Fault is an action on one kind of file.
type Fault struct {
	// Kind is a path in the store's directory, with N for each number.
	Kind   string
	Action Action
}

func (f Fault) String() string { return fmt.Sprint(f.Action, " ", f.Kind) }

var numberPattern = regexp.MustCompile(`[0-9]+`)

type entry struct {
	path        string
	isDirectory bool
	size        int64
}

func listEntries(files vfs.FS, path, kind string, entries map[string][]entry) {
	info, err := files.Stat(path)
	if err != nil {
		return // A running store has just removed it.
	}
	entries[kind] = append(entries[kind], entry{path, info.IsDir(), info.Size()})
	if info.IsDir() {
		names, _ := files.List(path) // The same.
		for _, name := range slices.Sorted(slices.Values(names)) {
			listEntries(files, files.PathJoin(path, name), kind+"/"+numberPattern.ReplaceAllString(name, "N"), entries)
		}
	}
}

// ListFaults returns every fault that is possible in the store in directory.
func ListFaults(files vfs.FS, directory string) (faults []Fault) {
	entries := map[string][]entry{}
	listEntries(files, directory, "store", entries)
	for _, kind := range slices.Sorted(maps.Keys(entries)) {
		faults = append(faults, Fault{kind, Delete})
		if slices.ContainsFunc(entries[kind], entry.hasContent) {
			faults = append(faults, Fault{kind, Flip}, Fault{kind, Truncate})
		}
	}
	return faults
}

func (e entry) hasContent() bool { return !e.isDirectory && e.size > 0 }

// Inject damages a random file of the fault's kind in place, and describes the result.
func (f Fault) Inject(files vfs.FS, directory string, random *rand.Rand) (description string, err error) {
	entries := map[string][]entry{}
	listEntries(files, directory, "store", entries)
	candidates := slices.DeleteFunc(entries[f.Kind], func(e entry) bool { return f.Action != Delete && !e.hasContent() })
	if len(candidates) == 0 {
		return "", fmt.Errorf("the store in %s has no file for %q", directory, f)
	}
	// The newest file is the one that is being written, and its end the newest data.
	target := candidates[min(random.IntN(2*len(candidates)), len(candidates)-1)]
	if f.Action == Delete {
		return "deleted " + target.path, files.RemoveAll(target.path)
	}
	offset := random.Int64N(target.size)
	if random.IntN(3) == 0 {
		offset = target.size - 1 - random.Int64N(min(target.size, 20))
	}
	file, err := files.OpenReadWrite(target.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	content := make([]byte, target.size)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return "", errors.Join(err, file.Close())
	}
	if f.Action == Flip {
		_, err = file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, offset)
	} else {
		// vfs cannot truncate, so a process that has the file open keeps the old one.
		if err := file.Close(); err != nil {
			return "", err
		}
		if file, err = files.Create(target.path, vfs.WriteCategoryUnspecified); err != nil {
			return "", err
		}
		_, err = file.Write(content[:offset])
	}
	return fmt.Sprintf("%s %s at %d of %d", f.Action, target.path, offset, target.size), errors.Join(err, file.Sync(), file.Close())
}
