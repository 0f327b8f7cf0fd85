package relay_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// globWriter records the matches of pattern at its first write.
type globWriter struct {
	pattern    string
	matches    []string
	hasWritten bool
}

func (w *globWriter) Write(data []byte) (_ int, err error) {
	if !w.hasWritten {
		w.matches, err = filepath.Glob(w.pattern)
		w.hasWritten = true
	}
	return len(data), err
}

func TestBackupKeepsItsCheckpointOnTheFileSystemOfTheStore(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	directory, mounted := relays.Config(0).Directory, filepath.Join(t.TempDir(), "mounted")
	require.NoError(t, os.Rename(filepath.Join(directory, "store"), mounted))
	require.NoError(t, os.Symlink(mounted, filepath.Join(directory, "store")))
	output := &globWriter{pattern: filepath.Join(mounted, "*", "store")}
	_, err := relay.Backup(t.Context(), directory, output)
	if require.NoError(t, err); len(output.matches) != 1 {
		t.Fatalf("the store's directory held the checkpoints %v, expected one", output.matches)
	}
	require.NoError(t, os.MkdirAll(output.matches[0], 0o700)) // A crash leaves it.
	relays.Restart(0)
	relays.Stop(0)
	if remaining, err := filepath.Glob(output.pattern); err != nil || len(remaining) > 0 {
		t.Fatalf("a start left the checkpoints %v, %v", remaining, err)
	}
}
