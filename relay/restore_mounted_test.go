package relay_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRestoreFillsAnEmptyStoreOnAnotherFileSystem(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, directory, mounted := relays.CreateAccount(0), relays.Config(0).Directory, t.TempDir()
	submitMails(t, relays, login, 1)
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.Mkdir(filepath.Join(mounted, "lost+found"), 0o700),
		os.Symlink(mounted, filepath.Join(directory, "store")), os.WriteFile(filepath.Join(mounted, "HEAD"), nil, 0o600)))
	_, err = relay.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()))
	require.ErrorContains(t, err, "is not empty (it has HEAD)")
	require.NoError(t, os.Remove(filepath.Join(mounted, "HEAD")))
	_, err = relay.Restore(t.Context(), directory, &archive)
	require.NoError(t, err)
	require.DirExists(t, filepath.Join(directory, relay.StoreMarkerName))
	require.DirExists(t, filepath.Join(mounted, "segments"))
	relays.Restart(0)
	require.Len(t, relays.FetchMail(login), 1)
}
