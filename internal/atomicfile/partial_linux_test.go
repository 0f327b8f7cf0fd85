package atomicfile_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/vostok/internal/atomicfile"
)

func TestKilledWriterLeavesNoPartialFile(t *testing.T) {
	directory := t.TempDir()
	path, unrelatedPaths := filepath.Join(directory, "backup"), []string{filepath.Join(directory, ".backup.2"), filepath.Join(directory, ".backup.old")}
	for name, content := range map[string]string{".backup.1": "partial", ".backup.2": "unrelated", ".backup.old": "partial"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	requireNoPartialFile := func(io.Writer) error {
		paths, err := filepath.Glob(filepath.Join(directory, ".*"))
		if !slices.Equal(paths, unrelatedPaths) {
			t.Errorf("the directory has %q, expected %q", paths, unrelatedPaths)
		}
		return err
	}
	err := atomicfile.RemovePartialFiles(path, func(content io.Reader) bool {
		text, _ := io.ReadAll(content)
		return string(text) == "partial"
	})
	if err != nil || requireNoPartialFile(nil) != nil {
		t.Fatal(err)
	}
	if descriptor, err := unix.Open(directory, unix.O_WRONLY|unix.O_TMPFILE, 0o600); err == nil { // Not every file system has unnamed files.
		_ = unix.Close(descriptor)
		if err := atomicfile.WriteStream(path, 0o600, requireNoPartialFile); err != nil {
			t.Fatal(err)
		}
	}
}
