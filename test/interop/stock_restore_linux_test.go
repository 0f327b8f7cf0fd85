package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

func TestRestoreRestartsNoTimerOnAStockRelay(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	aliceFingerprint := bob.importCard(alice.exportCard())
	alice.linkDevice() // With a sibling, fetched mail stays on the relay.
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, alice.Backup(t.Context(), path, "passphrase"))
	require.NoError(t, bob.SetTimer(t.Context(), client.Chat{Contact: aliceFingerprint}, time.Hour))
	bob.sendText(aliceFingerprint, "expired")
	alice.waitForMessages("the notice and the message arrive", func(messages []client.Message) bool { return len(messages) == 2 })
	bob.sendText(aliceFingerprint, "unfetched")
	n.WaitUntilSettled()
	n.Clock().Jump(2 * time.Hour)

	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	n.WaitUntil("the restored device has the unfetched message", func() bool {
		require.NoError(t, restored.Sync(t.Context()))
		return slices.Contains(vostokUser{Client: restored, t: t}.listTexts(), "unfetched")
	})
	if texts := (vostokUser{Client: restored, t: t}).listTexts(); slices.Contains(texts, "expired") {
		t.Errorf("texts = %q, expected no expired message", texts)
	}
}
