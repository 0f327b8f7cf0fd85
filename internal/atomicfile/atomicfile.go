// Package atomicfile writes files so that a crash leaves the old content or
// the new, never a part.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Write replaces the file at path with data. The content and the directory
// entry are durable when it returns.
func Write(path string, data []byte, mode os.FileMode) error {
	return WriteStream(path, mode, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is like Write, for the data that produce writes. On most Linux file
// systems, a process that is killed meanwhile leaves no partial file.
func WriteStream(path string, mode os.FileMode, produce func(io.Writer) error) error {
	temporaryPath, err := writeTemporaryFile(path, mode, produce)
	if err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.RemoveAll(temporaryPath)))
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteStreamOrRevert is like WriteStream, but also leaves path as it was if only the sync of its directory
// fails. The exception is an earlier file on a file system without hard links, which stays replaced.
func WriteStreamOrRevert(path string, mode os.FileMode, produce func(io.Writer) error) error {
	temporaryPath, err := writeTemporaryFile(path, mode, produce)
	if err != nil {
		return err
	}
	return replaceOrRevert(temporaryPath, path, SyncDirectory)
}

func replaceOrRevert(temporaryPath, path string, syncDirectory func(string) error) error {
	earlierPath := generateTemporaryPath(path)
	linkErr := os.Link(path, earlierPath)
	err := os.Rename(temporaryPath, path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.RemoveAll(temporaryPath), os.RemoveAll(earlierPath)))
	}
	switch err = syncDirectory(filepath.Dir(path)); {
	case err == nil:
		_ = os.Remove(earlierPath) // The write has succeeded in any case.
		return nil
	case linkErr == nil:
		return errors.Join(err, os.Rename(earlierPath, path))
	case errors.Is(linkErr, os.ErrNotExist):
		return errors.Join(err, os.Remove(path))
	}
	return fmt.Errorf("%s is replaced, but a power failure may undo that: %w", path, err)
}

// writeTemporaryFile returns the path of a synced file beside path. It leaves none if it fails.
func writeTemporaryFile(path string, mode os.FileMode, produce func(io.Writer) error) (temporaryPath string, err error) {
	directory, temporaryPath := filepath.Dir(path), generateTemporaryPath(path)
	temporary, link := createUnnamed(directory)
	isUnnamed := temporary != nil
	if !isUnnamed {
		if temporary, err = os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return "", fmt.Errorf("write %s: %w", path, err)
		}
	}
	if err = errors.Join(produce(temporary), temporary.Chmod(mode), temporary.Sync()); err == nil && isUnnamed {
		err = errors.Join(link(temporaryPath), temporary.Sync()) // The link count has changed.
	}
	if err = errors.Join(err, temporary.Close()); err != nil {
		return "", fmt.Errorf("write %s: %w", path, errors.Join(err, os.RemoveAll(temporaryPath)))
	}
	return temporaryPath, nil
}

func generateTemporaryPath(path string) string {
	return filepath.Join(filepath.Dir(path), formatTemporaryPrefix(path)+strconv.FormatUint(rand.Uint64(), 10))
}

func formatTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// RemovePartialFiles deletes what killed writers of path have left, if hasFormat returns
// true for its content. It can make a writer fail that is still running.
func RemovePartialFiles(path string, hasFormat func(io.Reader) bool) (err error) {
	entries, _ := os.ReadDir(filepath.Dir(path)) // A directory may allow only writing.
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), formatTemporaryPrefix(path))
		partialPath := filepath.Join(filepath.Dir(path), entry.Name())
		if _, parseErr := strconv.ParseUint(suffix, 10, 64); hasPrefix && parseErr == nil && CheckReplaceable(partialPath, "", hasFormat) == nil {
			err = errors.Join(err, os.RemoveAll(partialPath))
		}
	}
	return err
}

// CheckReplaceable protects a user's unrelated file from a mistyped output path.
// It returns nil if path is absent, an empty file, or a regular file for whose
// content hasFormat returns true. formatName names that format in the error.
func CheckReplaceable(path, formatName string, hasFormat func(io.Reader) bool) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s exists and is not a regular file; name another file", path)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if !hasFormat(file) {
		err = fmt.Errorf("%s exists and is not a %s; name another file, or delete it first", path, formatName)
	}
	return errors.Join(err, file.Close())
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("sync directory: %w", err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}
