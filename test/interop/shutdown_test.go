package interop

import (
	"strings"
	"testing"
	"time"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// With force_encryption, which is its default, the core downloads no cleartext
// mail, and a relay has no key to encrypt the notice to.
func TestDeltaChatShowsShutdownNoticeIfItAcceptsCleartext(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bob := newDeltaChatUser(t, relays, 0, "Bob")
	bob.callMethod(nil, "set_config", "force_encryption", "0")
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{
		Date: time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC), SuggestedRelays: []string{relays.Domain(1)},
	})
	requireNoError(t, err)
	relays.WaitUntil("a chat shows the notice", func() bool {
		for _, chatID := range bob.listChats() {
			var messageIDs []int
			bob.callMethod(&messageIDs, "get_message_ids", chatID, false, false)
			for _, messageID := range messageIDs {
				var message deltaChatMessage
				bob.callMethod(&message, "get_message", messageID)
				if strings.Contains(message.Text, "shuts down on 4 March 2099") && strings.Contains(message.Text, "https://relay2.test") {
					return true
				}
			}
		}
		return false
	})
}
