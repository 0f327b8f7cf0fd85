package interop

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// submitText is sendText, and returns once the user's relay has accepted the message.
func (u *deltaChatUser) submitText(chatID int, text string) {
	u.t.Helper()
	const stateDelivered = 26
	var messageID int
	u.callMethod(&messageID, "misc_send_text_message", chatID, text)
	u.relays.WaitUntil("Delta Chat has submitted "+text, func() bool {
		var message struct{ State int }
		u.callMethod(&message, "get_message", messageID)
		return message.State >= stateDelivered
	})
}

func TestDeltaChatGetsWaitingMailAfterARestore(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob := newDeltaChatUser(t, relays, 1, "Alice"), newDeltaChatUser(t, relays, 0, "Bob")
	_, aliceChatID := alice.importCard(bob.exportCard())
	_, bobChatID := bob.importCard(alice.exportCard())
	sendAndWait := func(text string) {
		alice.submitText(aliceChatID, text)
		relays.WaitUntilSettled()
	}
	bob.callMethod(nil, "stop_io")
	sendAndWait("before the backup")
	directory := relays.Config(0).Directory
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	relays.Stop(0)
	require.NoError(t, os.RemoveAll(directory))
	_, err = relay.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()))
	require.NoError(t, err)
	relays.Restart(0)
	sendAndWait("after the restore")
	bob.callMethod(nil, "start_io")
	bob.waitForTexts(bobChatID, "before the backup", "after the restore")
	sendAndWait("online")
	bob.waitForTexts(bobChatID, "before the backup", "after the restore", "online")
}
