package backup

import (
	"archive/tar"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/atomicfile"
)

const (
	formatVersion    = 1
	manifestName     = "backup.json"
	maxManifestBytes = 64 << 20

	copyBufferBytes    = 512 << 10
	maxConcurrentSyncs = 8
)

// Summary describes a backup.
type Summary struct {
	Domain    string    `json:"domain"`
	CreatedAt time.Time `json:"created_at"`
	// Bytes is the total size of the files.
	Bytes int64 `json:"bytes"`
}

type manifest struct {
	Version int `json:"version"`
	Summary
	// Digests maps each file name to its SHA-256 digest in hexadecimal.
	Digests map[string]string `json:"sha256"`
}

// Writer writes one backup.
type Writer struct {
	archive  *tar.Writer
	manifest manifest
}

// NewWriter starts a backup of the relay at domain.
func NewWriter(output io.Writer, domain string, now time.Time) *Writer {
	return &Writer{tar.NewWriter(output), manifest{formatVersion, Summary{Domain: domain, CreatedAt: now.UTC()}, map[string]string{}}}
}

// AddFile stores the file at path under name, which is relative and separated by
// slashes. A name that was already added is skipped.
func (w *Writer) AddFile(name, path string) error {
	if w.manifest.Digests[name] != "" {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := w.writeHeader(name, info.Size()); err != nil {
		return err
	}
	digest := sha256.New()
	err = copyContent(io.MultiWriter(w.archive, digest), file, make([]byte, min(info.Size()+1, copyBufferBytes)))
	w.manifest.Digests[name] = hex.EncodeToString(digest.Sum(nil))
	w.manifest.Bytes += info.Size()
	return err
}

func (w *Writer) writeHeader(name string, size int64) error {
	return w.archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: size, Mode: 0o600, ModTime: w.manifest.CreatedAt})
}

// Close writes the manifest, which completes the backup.
func (w *Writer) Close() error {
	content, err := json.MarshalIndent(w.manifest, "", "  ")
	if err == nil {
		err = w.writeHeader(manifestName, int64(len(content)))
	}
	if err == nil {
		_, err = w.archive.Write(content)
	}
	return errors.Join(err, w.archive.Close())
}

// Check reads a backup and verifies its digests.
func Check(input io.Reader) (Summary, error) {
	buffer := make([]byte, copyBufferBytes)
	return readArchive(input, func(_ string, content io.Reader) error { return copyContent(io.Discard, content, buffer) })
}

// copyContent hides the methods with which io.CopyBuffer would ignore buffer, and use one of 8 or 32 KiB.
func copyContent(output io.Writer, input io.Reader, buffer []byte) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{input}, buffer)
	return err
}

// Extract writes the files of a backup durably into directory, and verifies
// their digests. After an error, the caller must discard directory.
func Extract(input io.Reader, directory string) (Summary, error) {
	// The disk writes one file while the next is read.
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	buffer := make([]byte, copyBufferBytes)
	summary, err := readArchive(input, func(name string, content io.Reader) error {
		path := filepath.Join(directory, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		err = copyContent(file, content, buffer)
		syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		return err
	})
	if err = cmp.Or(err, syncs.Wait()); err != nil {
		return Summary{}, err
	}
	return summary, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return atomicfile.SyncDirectory(path)
	})
}

// readArchive passes each file to consume, which must read all of it.
func readArchive(input io.Reader, consume func(name string, content io.Reader) error) (Summary, error) {
	archive, digests := tar.NewReader(input), map[string]string{}
	for {
		header, err := archive.Next()
		if err != nil {
			return Summary{}, describeReadError(err)
		}
		name := header.Name
		if name == manifestName {
			return checkManifest(archive, digests)
		}
		if header.Typeflag != tar.TypeReg || !fs.ValidPath(name) || !filepath.IsLocal(name) || digests[name] != "" {
			return Summary{}, fmt.Errorf("not a relay backup: unexpected entry %q", name)
		}
		digest := sha256.New()
		if err := consume(name, io.TeeReader(archive, digest)); err != nil {
			return Summary{}, describeReadError(err)
		}
		digests[name] = hex.EncodeToString(digest.Sum(nil))
	}
}

func describeReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the backup is truncated, or not a relay backup: it has no manifest")
	case errors.Is(err, tar.ErrHeader):
		return fmt.Errorf("the backup is damaged, or not a relay backup: %w", err)
	}
	return err
}

func checkManifest(input io.Reader, digests map[string]string) (Summary, error) {
	var expected manifest
	if err := json.NewDecoder(io.LimitReader(input, maxManifestBytes)).Decode(&expected); err != nil {
		return Summary{}, fmt.Errorf("the backup's manifest is damaged: %w", err)
	}
	if expected.Version != formatVersion {
		return Summary{}, fmt.Errorf("the backup has format version %d, and this program supports version %d", expected.Version, formatVersion)
	}
	for name, digest := range digests {
		if expected.Digests[name] != digest {
			return Summary{}, fmt.Errorf("the backup is damaged: %q does not match its checksum", name)
		}
	}
	if len(digests) != len(expected.Digests) {
		return Summary{}, fmt.Errorf("the backup is damaged: it has %d files, expected %d", len(digests), len(expected.Digests))
	}
	return expected.Summary, nil
}
