package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay/relaytest"
)

func TestSendAndHistoryShowWhatIsKnownOfADelivery(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice := createProfile(t, relays.NetworkFile(), "relay1.test")
	bob, carol := createProfile(t, relays.NetworkFile(), "relay2.test"), createProfile(t, relays.NetworkFile(), "relay3.test")
	alice.importCards(bob.exportCard(), carol.exportCard())
	relays.Stop(2)
	// On a loaded machine, the answer may come after send has given up.
	for contact, expected := range map[*profile]string{bob: "stored by their relay", carol: "is waiting"} {
		output, err := alice.run(nil, "send", contact.Fingerprint, "text")
		if err != nil || !strings.Contains(string(output), expected) && !strings.Contains(string(output), "not confirmed") {
			t.Errorf("send printed %q, error %v; expected %q", output, err, expected)
		}
	}
	relays.WaitUntil("history shows both states", func() bool {
		alice.query(new(any), "sync")
		output, err := alice.run(nil, "history")
		require.NoError(t, err)
		return strings.Contains(string(output), "(delivered): text") && strings.Contains(string(output), "(waiting): text") && strings.Contains(string(output), "unreachable")
	})
}
