package interop

import (
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestEachAddressOfADeltaChatSubscriberGetsADrain(t *testing.T) {
	for name, isAddedFirst := range map[string]bool{"added before subscribing": true, "added afterwards": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			bob := newDeltaChatUser(t, relays, 0, "Bob")
			addTransport := func(index int) api.Credentials {
				pair{relays: relays}.waitForNextVersion()
				return bob.addTransport(findNode(t, relays, relays.Domain(index)))
			}
			logins := []api.Credentials{bob.login}
			if isAddedFirst {
				logins = append(logins, addTransport(0))
			}
			chatID := bob.subscribeToNotices()
			if !isAddedFirst {
				relays.WaitUntil("Bob has the welcome", func() bool { return len(bob.listMessages(chatID)) == 1 })
				logins = append(logins, addTransport(0))
				bob.submitText(chatID, "This has the new list")
			}
			relays.WaitUntil("Bob has a message for each address", func() bool { return len(bob.listMessages(chatID)) == 2 })
			var messageIDs []int
			bob.callMethod(&messageIDs, "get_message_ids", chatID, false, false)
			addTransport(1)
			for _, login := range logins {
				pair{relays: relays}.waitForNextVersion()
				bob.callMethod(nil, "delete_transport", login.Address)
			}
			bob.callMethod(nil, "markseen_msgs", messageIDs)
			relays.WaitUntil("both addresses drain", func() bool { return relays.GetStatus(0).Drains == 2 })
		})
	}
}

// The user subscribes through another relay, removes both addresses, and opens the postmaster's two messages separately.
func TestReadReceiptWithoutAKeyProvesAnAddress(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bob := newDeltaChatUser(t, relays, 0, "Bob")
	second := bob.addTransport(findNode(t, relays, relays.Domain(0)))
	pair{relays: relays}.waitForNextVersion()
	bob.callMethod(nil, "set_config", "configured_addr", bob.addTransport(findNode(t, relays, relays.Domain(1))).Address)
	chatID := bob.subscribeToNotices()
	relays.WaitUntil("Bob has a message for each address", func() bool { return len(bob.listMessages(chatID)) == 2 })
	for _, login := range []api.Credentials{bob.login, second} {
		pair{relays: relays}.waitForNextVersion()
		bob.callMethod(nil, "delete_transport", login.Address)
	}
	var messageIDs []int
	bob.callMethod(&messageIDs, "get_fresh_msgs")
	bob.callMethod(nil, "markseen_msgs", messageIDs[:1])
	relays.WaitUntil("an address drains", func() bool { return relays.GetStatus(0).Drains > 0 })
	bob.callMethod(nil, "markseen_msgs", messageIDs)
	relays.WaitUntil("both addresses drain", func() bool { return relays.GetStatus(0).Drains == 2 })
}
