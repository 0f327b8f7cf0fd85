package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRestoredDeviceLearnsOfAShutdown(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const passphrase = "a long passphrase for the test"
	relays := relaytest.Start(t, 1, relaytest.Options{})
	options, backupPath := client.Options{Network: relays.Network()}, filepath.Join(t.TempDir(), "backup")
	original, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), options)
	require.NoError(t, err)
	defer func() { require.NoError(t, original.Close()) }()
	require.NoError(t, original.Backup(t.Context(), backupPath, passphrase))
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	require.NoError(t, original.Sync(t.Context()))

	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: passphrase}, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, restored.Close()) }()
	require.NoError(t, restored.Sync(t.Context()))
	if notices, err := restored.ListShutdownNotices(); err != nil || len(notices) != 1 {
		t.Fatalf("the notices are %+v with error %v, expected one", notices, err)
	}
}
