package engine

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

// reopenWithoutHTTPS reopens the device with a network in which no connection to the HTTPS port of relay 1 succeeds.
func (d *testDevice) reopenWithoutHTTPS() {
	d.t.Helper()
	content, err := os.ReadFile(d.relays.NetworkFile())
	require.NoError(d.t, err)
	var file network.File
	require.NoError(d.t, json.Unmarshal(content, &file))
	file.Relays[1].HTTPSPort = 0
	content, err = json.Marshal(file)
	require.NoError(d.t, err)
	path := filepath.Join(d.t.TempDir(), "network.json")
	require.NoError(d.t, os.WriteFile(path, content, 0o600))
	options := d.buildOptions()
	options.Network, err = network.Load(path)
	require.NoError(d.t, err)
	require.NoError(d.t, d.Close())
	d.adoptClient(Open(d.directory, options))
}

func TestFormerRelayWithoutHTTPSIsFetched(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, NoForward: true})
	require.NoError(t, err)
	bob.reopenWithoutHTTPS()
	alice.sendText(bob, "to the former address", types.MessageStateSubmitted) // Alice has not read the update.
	relays.WaitUntilSettled()
	_ = bob.Sync(t.Context()) // Requests that need HTTPS may fail.
	require.Equal(t, []string{"to the former address"}, bob.listInbox())
}

func TestLaterOwnerWithoutHTTPSGetsNoPassword(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover := createWithChosenPassword(t, relays)
	former := mover.getFirstLogin()
	mover.moveTo(0)
	relays.Stop(1)
	restartWithOtherOwner(t, relays)
	mover.reopenWithoutHTTPS()
	require.Error(t, mover.VerifyLogin(t.Context(), former))
	_ = mover.Sync(t.Context()) // It fails at the former address.
	requireNoLogin(t, relays, former.Address)
}
