package interop

import (
	"bytes"
	"context"
	"net/mail"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
)

func (u vostokUser) getStatus() client.Status {
	u.t.Helper()
	status, err := u.GetStatus(u.t.Context())
	require.NoError(u.t, err)
	return status
}

// importStockContacts gives the user count contacts on the stock relay.
func (u vostokUser) importStockContacts(count int) (contacts []offlineContact) {
	u.t.Helper()
	var cards []byte
	for range count {
		contact := newOfflineContact(u.t, generateLogin(stockDomain).Address)
		contacts, cards = append(contacts, contact), append(cards, contact.card...)
	}
	_, err := u.ImportContacts(bytes.NewReader(cards))
	require.NoError(u.t, err)
	return contacts
}

// countMessageIDs returns the number of distinct messages that contacts have
// received, and the greatest number of copies in one mailbox.
func (n mixedNetwork) countMessageIDs(contacts []offlineContact, expected []address.Address) (messageCount, maxCopyCount int) {
	n.t.Helper()
	n.waitUntilAllSettled()
	messageIDs := make(map[string]bool)
	for _, contact := range contacts {
		messages := n.waitForStockMail(contact.Address, 1)
		contact.requireOneUpdate(messages[:1], expected)
		maxCopyCount = max(maxCopyCount, len(messages))
		for _, raw := range messages {
			message, err := mail.ReadMessage(bytes.NewReader(raw))
			require.NoError(n.t, err)
			messageIDs[message.Header.Get("Message-Id")] = true
		}
	}
	return len(messageIDs), maxCopyCount
}

func TestClientMovesOffAStockRelayAndDrainsIt(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	aliceFingerprint, bobFingerprint := bob.importCard(alice.exportCard()), alice.importCard(bob.exportCard())
	alice.sendText(bobFingerprint, "from the stock relay")
	bob.waitForTexts("from the stock relay")
	bob.sendText(aliceFingerprint, "before the move")
	n.waitUntilAllSettled()

	moved := alice.moveNow(1)
	bob.sendText(aliceFingerprint, "to the old address") // Bob has not fetched the update.
	alice.waitForTexts("before the move", "to the old address")
	if drains := alice.getStatus().Drains; len(drains) != 1 || drains[0].Forwarding || drains[0].EndsAt.IsZero() || drains[0].Problem != "" {
		t.Errorf("drains are %+v, expected one without forwarding", drains)
	}

	bob.waitForAddresses(aliceFingerprint, moved.Address)
	require.NoError(t, n.stock.Stop())
	bob.sendText(aliceFingerprint, "to the new address")
	alice.waitForTexts("before the move", "to the old address", "to the new address")
}

func TestDeviceHoldsABurstOnAStockRelay(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newDeltaChatUser(t, n.Network, 1, "Bob")
	alice.importCard(bob.exportCard())
	contactID, chatID := bob.importCard(alice.exportCard())
	contacts := alice.importStockContacts(210)
	n.deadAddresses = parseCard(t, alice.exportCard()).Certificate.RelayList().Addresses
	n.Stop(0)

	first, err := alice.Move(t.Context(), stockDomain, client.MoveOptions{})
	require.NoError(t, err)
	n.Clock().Jump(5 * time.Minute)
	_, err = alice.AddAddress(t.Context(), stockDomain)
	require.NoError(t, err)
	n.Clock().Jump(4 * time.Minute)
	last, err := alice.RemoveAddress(t.Context(), first.Address.String())
	if err != nil || last.State != client.ChangeStateSaved || !strings.Contains(last.Problem, "must be online") {
		t.Fatalf("result is %+v, error %v; the device must not be told that it may go offline", last, err)
	}
	n.Clock().Jump(time.Minute)
	require.NoError(t, alice.Sync(t.Context()))
	if status := alice.getStatus(); status.WaitingFor != client.WaitDevice || status.ReleaseAt.IsZero() || status.Contacts.Pending != 211 {
		t.Fatalf("status during the hold is %+v", status)
	}

	// Run has to wake itself for the release.
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- alice.Run(ctx) }()
	n.Clock().Jump(3 * time.Minute)
	n.WaitUntil("the change is served", func() bool { return alice.getStatus().State == client.ChangeStateServed })
	cancel()
	require.NoError(t, <-stopped)

	if messageCount, maxCopyCount := n.countMessageIDs(contacts, last.Addresses); messageCount != 2 || maxCopyCount != 1 {
		t.Errorf("%d messages with up to %d copies, expected 2 chunks and 1 copy", messageCount, maxCopyCount)
	}
	if status := alice.getStatus(); status.Contacts.Reached != 211 || status.ChunkCount != 2 || status.WaitingFor != "" {
		t.Errorf("final status is %+v", status)
	}
	bob.waitForAddresses(contactID, last.Addresses...)
	bob.sendText(chatID, "to the stock relay")
	alice.waitForTexts("to the stock relay")
}

func TestVostokRelayIsPreferredAsOutbox(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUser(t, n.Network, 0, "Alice")
	result, err := alice.AddAddress(t.Context(), stockDomain)
	if status := alice.getStatus(); err != nil || result.State != client.ChangeStateQueued || status.OutboxRelay != n.Domain(0) {
		t.Errorf("result %+v, status %+v, error %v", result, status, err)
	}
}

// linkDevice returns another device of the user.
func (u vostokUser) linkDevice() vostokUser {
	u.t.Helper()
	path := filepath.Join(u.t.TempDir(), "link")
	require.NoError(u.t, u.ExportDevice(u.t.Context(), path))
	link, err := os.ReadFile(path)
	require.NoError(u.t, err)
	u.directory = u.t.TempDir()
	u.Client, err = client.ImportDevice(u.t.Context(), u.directory, bytes.NewReader(link), "second", client.Options{Network: u.relays.Network()})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { require.NoError(u.t, u.Close()) })
	return u
}

func (u vostokUser) waitForOwnAddresses(expected []address.Address) {
	u.t.Helper()
	u.relays.WaitUntil("the other device knows the change", func() bool {
		require.NoError(u.t, u.Sync(u.t.Context()))
		return slices.Equal(u.getStatus().Addresses, expected)
	})
}

func TestSecondDeviceFollowsAMoveOffAStockRelay(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUserOn(t, n.Network, stockDomain, "Alice"), newVostokUser(t, n.Network, 0, "Bob")
	aliceFingerprint := bob.importCard(alice.exportCard())
	alice.importCard(bob.exportCard())
	second := alice.linkDevice()
	moved := alice.moveNow(1)
	bob.waitForAddresses(aliceFingerprint, moved.Address)
	bob.sendText(aliceFingerprint, "to the new address")

	second.waitForOwnAddresses(moved.Addresses)
	second.waitForTexts("to the new address")
}

func TestTwoDevicesOnAStockRelaySendOneSet(t *testing.T) {
	t.Parallel()
	for name, isHolderLost := range map[string]bool{"holder online": false, "holder lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startMixedNetwork(t)
			first := newVostokUserOn(t, n.Network, stockDomain, "Alice")
			contacts := first.importStockContacts(3)
			second := first.linkDevice()
			added, err := first.AddAddress(t.Context(), stockDomain)
			require.NoError(t, err)
			second.waitForOwnAddresses(added.Addresses)
			n.Clock().Jump(5 * time.Minute)
			removed, err := second.RemoveAddress(t.Context(), added.Addresses[1].String())
			require.NoError(t, err)

			devices := []vostokUser{first, second}
			if isHolderLost {
				devices = devices[:1]
			}
			for range 22 {
				for _, device := range devices {
					n.waitUntilAllSettled()
					require.NoError(t, device.Sync(t.Context()))
				}
				n.Clock().Jump(time.Minute)
			}
			if status := first.getStatus(); status.State != client.ChangeStateServed || status.Problem != "" {
				t.Fatalf("27 minutes after the first change the status is %+v", status)
			}
			if messageCount, copyCount := n.countMessageIDs(contacts, removed.Addresses); messageCount != 1 || copyCount != 1 {
				t.Errorf("%d messages with %d copies, expected 1 with 1", messageCount, copyCount)
			}
		})
	}
}

// The test binary runs itself with these variables, as the process that crashes.
const (
	profileVariable = "INTEROP_CRASH_PROFILE"
	networkVariable = "INTEROP_CRASH_NETWORK"
)

func TestCrashDuringAMoveToAStockRelayCostsNoSecondSet(t *testing.T) {
	if directory := os.Getenv(profileVariable); directory != "" {
		relays, err := client.LoadNetwork(os.Getenv(networkVariable))
		require.NoError(t, err)
		device, err := client.Open(directory, client.Options{Network: relays})
		require.NoError(t, err)
		_, err = device.Move(t.Context(), stockDomain, client.MoveOptions{Now: true})
		t.Fatalf("the move passed the crash point, with error %v", err)
	}
	t.Parallel()
	testName := t.Name()
	// After a submission that was not recorded, the same message is sent again.
	for point, expectedCopyCount := range map[string]int{"client.move.after-save": 1, "client.stock.after-release": 1, "client.stock.after-submit": 2} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			n := startMixedNetwork(t)
			alice := newVostokUser(t, n.Network, 0, "Alice")
			contacts := alice.importStockContacts(3)
			n.deadAddresses = alice.getStatus().Addresses
			n.Stop(0) // The draining relay would take the upload.
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+testName+"$")
			command.Env = append(os.Environ(), profileVariable+"="+alice.directory, networkVariable+"="+n.NetworkFile(), crashpoint.EnvironmentVariable+"="+point)
			if output, _ := command.CombinedOutput(); !bytes.Contains(output, []byte(crashpoint.LogPrefix)) {
				t.Fatalf("the process did not crash:\n%s", output)
			}
			for range 2 {
				_ = alice.Sync(t.Context()) // The old relay is down.
			}
			if messageCount, copyCount := n.countMessageIDs(contacts, alice.getStatus().Addresses); messageCount != 1 || copyCount != expectedCopyCount {
				t.Errorf("%d messages with %d copies, expected 1 with %d", messageCount, copyCount, expectedCopyCount)
			}
		})
	}
}

func TestForwardedMailPassesTheStockRules(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice, bob := newVostokUser(t, n.Network, 0, "Alice"), newVostokUser(t, n.Network, 1, "Bob")
	aliceFingerprint, bobFingerprint := bob.importCard(alice.exportCard()), alice.importCard(bob.exportCard())
	moved, err := alice.Move(t.Context(), stockDomain, client.MoveOptions{})
	require.NoError(t, err)
	bob.sendText(aliceFingerprint, "to the old address")
	bobMoved, err := bob.Move(t.Context(), n.Domain(0), client.MoveOptions{})
	require.NoError(t, err)
	n.Clock().Jump(13 * time.Minute)
	n.waitUntilAllSettled()
	for _, raw := range n.waitForStockMail(moved.Address, 2) {
		require.NoError(t, checkStockRules(raw))
	}
	alice.waitForTexts("to the old address")
	alice.waitForAddresses(bobFingerprint, bobMoved.Address)
}
