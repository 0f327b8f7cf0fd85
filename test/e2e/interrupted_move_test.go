package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay/relaytest"
)

// The locator may already name the new address, which Run must then fetch.
func TestRunCompletesTheMoveOfAKilledCommand(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob := createProfile(t, relays.NetworkFile(), "relay1.test"), createProfile(t, relays.NetworkFile(), "relay1.test")
	alice.importCards(bob.exportCard())
	bob.importCards(alice.exportCard())
	running := exec.CommandContext(t.Context(), executable, alice.buildArguments("run")...)
	require.NoError(t, running.Start())
	t.Cleanup(func() { _ = running.Wait() }) // The end of the test kills it.
	bob.requireSuccess("send", alice.Fingerprint, "started")
	waitUntil(t, func() error { return compareLists("Alice's inbox", alice.listInbox(), []string{"started"}) })

	alice.crashAt("client.move.after-publish", "move", "relay2.test")
	waitUntil(t, func() error {
		if addresses := alice.listOwnAddresses(); len(addresses) != 1 || !strings.HasSuffix(addresses[0], "@relay2.test") {
			return fmt.Errorf("the addresses are %v, expected one on relay2.test", addresses)
		}
		return nil
	})
}
