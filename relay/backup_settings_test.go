package relay_test

import (
	"archive/zip"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// installStore stops the first relay, and replaces its store by the one in an archive.
func installStore(t *testing.T, relays *relaytest.Network, archivePath string) (storeDirectory string) {
	t.Helper()
	return installStoreAt(t, relays, 0, archivePath)
}

func installStoreAt(t *testing.T, relays *relaytest.Network, index int, archivePath string) (storeDirectory string) {
	t.Helper()
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close() //nolint:errcheck // Nothing was written.
	relays.Stop(index)
	storeDirectory = filepath.Join(relays.Config(index).Directory, "store")
	require.NoError(t, os.RemoveAll(storeDirectory))
	require.NoError(t, os.CopyFS(storeDirectory, archive))
	return storeDirectory
}

func TestBackupSucceedsOnlyIfTheRestoredRelayStarts(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	config := relays.Config(0)
	for _, edit := range []struct{ name, oldText, newText, expectedError string }{
		{relay.ConfigFileName, "drain = ", "drain_days = ", "unknown option"},
		{relay.ConfigFileName, "relay1.test", "other.test", "belongs to relay1.test"},
		{config.DKIM.KeyFile, "BEGIN", "", "dkim.key_file"},
	} {
		path := filepath.Join(config.Directory, edit.name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(edit.oldText), []byte(edit.newText)), 0o600))
		_, err = relay.Backup(t.Context(), config.Directory, io.Discard)
		require.ErrorContains(t, err, edit.expectedError)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, config.TLS.KeyFile), []byte("unusable"), 0o600))
	backUpRelay(t, relays)()
	relays.CreateAccount(0)
}

func TestCommandsThatOnlyReadConvertNoStore(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	storeDirectory := installStore(t, relays, "testdata/mailboxes-format2.zip")
	restore := backUpRelay(t, relays)
	_, err := relay.Minimize(t.Context(), relays.Config(0).Directory, t.TempDir(), relay.MinimizeOptions{})
	require.ErrorContains(t, err, "no shutdown notice")
	database, err := store.Open(storeDirectory, store.Options{})
	require.NoError(t, err)
	if !database.GetDisk().HasPreviousFormat() {
		t.Error("the store was converted")
	}
	require.NoError(t, database.Close())
	restore()
	waitForAccountState(t, relays, "mover@relay1.test", "draining")
}

func TestBackupFindsAKeyOutsideTheDirectory(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	config := relays.Config(0)
	const keyFile = "../outside.key"
	path := filepath.Join(config.Directory, relay.ConfigFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(config.DKIM.KeyFile), []byte(keyFile)), 0o600))
	require.NoError(t, os.Rename(filepath.Join(config.Directory, config.DKIM.KeyFile), filepath.Join(config.Directory, keyFile)))
	relays.Reconfigure(0, func(config *relay.Config) { config.DKIM.KeyFile = keyFile })
	login, restore := relays.CreateAccount(0), backUpRelay(t, relays)
	require.NoError(t, os.Remove(filepath.Join(config.Directory, keyFile)))
	restore()
	backUpRelay(t, relays)() // This one has only the copy.
	relays.FetchMail(login)
}
