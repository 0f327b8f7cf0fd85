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

func TestSiblingLearnsOfAChangeWithOnlyStockRelays(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUserOn(t, n.Network, stockDomain, "Alice")
	contacts := alice.importStockContacts(1)
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, alice.ExportDevice(t.Context(), linkPath))
	link, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	sibling, err := client.ImportDevice(t.Context(), filepath.Join(t.TempDir(), "sibling"), bytes.NewReader(link), "", client.Options{Network: n.Network.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, sibling.Close()) }()

	added, err := alice.AddAddress(t.Context(), stockDomain)
	require.NoError(t, err)
	n.WaitUntil("the sibling has the new address", func() bool {
		require.NoError(t, sibling.Sync(t.Context()))
		addresses, err := sibling.ListAddresses()
		return err == nil && slices.Equal(addresses, added.Addresses)
	})

	n.Clock().Jump(13 * time.Minute)
	require.NoError(t, alice.Sync(t.Context()))
	n.WaitUntil("the sibling knows that the change is served", func() bool {
		require.NoError(t, sibling.Sync(t.Context()))
		status, err := sibling.GetStatus(t.Context())
		return err == nil && status.State == client.ChangeStateServed
	})
	if messageCount, _ := n.countMessageIDs(contacts, added.Addresses); messageCount != 1 {
		t.Errorf("the contact got %d updates, expected 1", messageCount)
	}
}
