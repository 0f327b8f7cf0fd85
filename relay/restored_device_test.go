package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRestoredDeviceLearnsOfAShutdown(t *testing.T) {
	t.Parallel()
	const passphrase = "a long passphrase for the test"
	relays := relaytest.Start(t, 1, relaytest.Options{})
	options, backupPath := client.Options{Network: relays.Network()}, filepath.Join(t.TempDir(), "backup")
	original, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), options)
	requireNoError(t, err)
	defer func() { requireNoError(t, original.Close()) }()
	requireNoError(t, original.Backup(t.Context(), backupPath, passphrase))
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)})
	requireNoError(t, err)
	relays.WaitUntilSettled()
	requireNoError(t, original.Sync(t.Context()))

	backup, err := os.ReadFile(backupPath)
	requireNoError(t, err)
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: passphrase}, options)
	requireNoError(t, err)
	defer func() { requireNoError(t, restored.Close()) }()
	requireNoError(t, restored.Sync(t.Context()))
	if notices, err := restored.ListShutdownNotices(); err != nil || len(notices) != 1 {
		t.Fatalf("the notices are %+v with error %v, expected one", notices, err)
	}
}
