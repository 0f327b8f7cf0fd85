package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

// Bob's first relay is down during the removal, so the copy later reads an outdated account record there.
func TestRemovedCopyDeletesNoMailOfTheOriginal(t *testing.T) {
	relays, _, bob := startChat(t, 2)
	sender, oldLogin := createTestDevice(t, relays, 1), bob.getFirstLogin()
	sender.importDevice(bob) // The hold outlasts the test, so sender writes only to relay 1.
	_, err := bob.AddAddress(t.Context(), relays.Domain(0))
	require.NoError(t, err)
	deliver := func(text string) {
		lastUID := relays.GetLastCursor(oldLogin).UID
		sender.sendText(bob, text, types.MessageStateSubmitted)
		relays.WaitUntil("the mailbox has the message", func() bool { return relays.GetLastCursor(oldLogin).UID > lastUID })
	}
	deliver("1")
	syncDevices(bob, bob)
	original, copied := bob.copyProfile()
	deliver("2")
	syncDevices(original, original, copied, copied)

	relays.Stop(0)
	_ = original.Sync(t.Context()) // It reports the stopped relay.
	_, err = original.RemoveDevice(t.Context(), string(copied.GetDeviceID()))
	require.NoError(t, err)
	_ = original.Sync(t.Context())
	deliver("3")
	relays.Restart(0)
	_ = copied.Sync(t.Context()) // It may learn of its removal.
	if syncDevices(original); !slices.Contains(original.listInbox(), "3") {
		t.Errorf("the original's inbox is %q, expected 3 messages", original.listInbox())
	}
}
