// Package atomicfile writes files so that a crash leaves the old content or
// the new, never a part.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Write replaces the file at path with data. The content and the directory
// entry are durable when it returns.
func Write(path string, data []byte, mode os.FileMode) error {
	return WriteStream(path, mode, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is like Write, for the data that produce writes.
func WriteStream(path string, mode os.FileMode, produce func(io.Writer) error) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	err = produce(temporary)
	if err = errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(temporary.Name())))
	}
	return SyncDirectory(directory)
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
