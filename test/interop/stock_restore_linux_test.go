package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueRestoreRestartsTimersOnAStockRelay(t *testing.T) {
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
	n.Clock().Jump(2 * time.Hour)

	backup, err := os.ReadFile(path)
	requireNoError(t, err)
	options := client.Options{Network: alice.relays.Network()}
	restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, restored.Close()) })
	requireNoError(t, restored.Sync(t.Context()))
	messages, err := restored.ListMessages(client.MessageQuery{})
	requireNoError(t, err)
	isShown := slices.ContainsFunc(messages, func(message client.Message) bool { return message.Text == "expired" })
	knownissue.ExpectFailure(t, !isShown, "the restored device shows an expired message")
}
