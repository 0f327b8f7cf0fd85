package store

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/store/segment"
)

// Pebble takes a damaged record of its manifest for the end, opens an earlier state
// and deletes the later tables. So each manifest is written twice, and a start uses
// the file that has more intact records.
const manifestPrefix, mirrorPrefix = "MANIFEST-", "mirror-"

// buildMirrorPath returns an empty string unless path is that of a manifest.
func (s *storeFS) buildMirrorPath(path string) string {
	if name := s.PathBase(path); strings.HasPrefix(name, manifestPrefix) {
		return s.PathJoin(s.PathDir(path), mirrorPrefix+name)
	}
	return ""
}

// mirroredFile is a file that is written sequentially, with a copy.
type mirroredFile struct {
	vfs.File
	mirror vfs.File
}

func (f mirroredFile) Write(data []byte) (int, error) {
	if _, err := f.mirror.Write(slices.Clone(data)); err != nil { // Write may modify its argument.
		return 0, err
	}
	return f.File.Write(data)
}

func (f mirroredFile) Sync() error     { return errors.Join(f.File.Sync(), f.mirror.Sync()) }
func (f mirroredFile) SyncData() error { return f.Sync() }
func (f mirroredFile) Close() error    { return errors.Join(f.File.Close(), f.mirror.Close()) }

// repairPebbleFiles prepares directory, which has the entries names, for pebble.Open.
func (s *storeFS) repairPebbleFiles(directory string, names []string) (err error) {
	for _, name := range names {
		if manifest, isMirror := strings.CutPrefix(name, mirrorPrefix); isMirror {
			err = errors.Join(err, s.repairManifest(s.PathJoin(directory, manifest)))
		} else if strings.HasPrefix(name, "OPTIONS-") {
			// It has no checksum, and Pebble only compares it with the same options.
			err = errors.Join(err, s.Remove(s.PathJoin(directory, name)))
		}
	}
	return err
}

func (s *storeFS) repairManifest(path string) error {
	_, recordCount, err := s.readManifest(path)
	mirror, mirrorCount, mirrorErr := s.readManifest(s.buildMirrorPath(path))
	if err = errors.Join(err, mirrorErr); err != nil || mirrorCount <= recordCount {
		return err
	}
	s.logger.Warn("restoring the store's manifest from its mirror", "file", s.PathBase(path))
	file, err := s.createFile(path)
	if err != nil {
		return err
	}
	_, err = file.Write(mirror)
	return errors.Join(err, file.Sync(), file.Close(), segment.SyncDirectory(s, s.PathDir(path)))
}

// readManifest counts the records before the first damaged one.
func (s *storeFS) readManifest(path string) (content []byte, recordCount int, err error) {
	file, err := s.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	content, _ = io.ReadAll(file) // What cannot be read does not count.
	for records := record.NewReader(bytes.NewReader(content), 0); ; recordCount++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return content, recordCount, file.Close()
		}
	}
}
