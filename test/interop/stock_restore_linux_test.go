package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
)

func TestRestoreRestartsNoTimerOnAStockRelay(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	aliceFingerprint := bob.importCard(alice.exportCard())
	alice.linkDevice() // With a sibling, fetched mail stays on the relay.
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, alice.Backup(t.Context(), path, "passphrase"))
	requireNoError(t, bob.SetTimer(t.Context(), client.Chat{Contact: aliceFingerprint}, time.Hour))
	bob.sendText(aliceFingerprint, "expired")
	alice.waitForMessages("the notice and the message arrive", func(messages []client.Message) bool { return len(messages) == 2 })
	bob.sendText(aliceFingerprint, "unfetched")
	n.WaitUntilSettled()
	n.Clock().Jump(2 * time.Hour)

	backup, err := os.ReadFile(path)
	requireNoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, restored.Close()) })
	n.WaitUntil("the restored device has the unfetched message", func() bool {
		requireNoError(t, restored.Sync(t.Context()))
		return slices.Contains(vostokUser{Client: restored, t: t}.listTexts(), "unfetched")
	})
	if texts := (vostokUser{Client: restored, t: t}).listTexts(); slices.Contains(texts, "expired") {
		t.Errorf("texts = %q, expected no expired message", texts)
	}
}
