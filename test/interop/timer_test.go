package interop

import (
	"testing"
	"time"

	"example.org/vostok/client"
)

func TestTimerOfANewDeltaChatGroupAppliesUntilItIsTurnedOff(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	contactID, _ := p.bob.importCard(p.alice.exportCard())
	p.bob.callMethod(&p.chatID, "create_group_chat", "Hiking", false)
	p.bob.callMethod(nil, "add_contact_to_chat", p.chatID, contactID)
	for _, expected := range []time.Duration{time.Hour, 0} {
		p.bob.callMethod(nil, "set_chat_ephemeral_timer", p.chatID, int(expected.Seconds()))
		p.bob.sendText(p.chatID, expected.String())
		group := p.alice.waitForGroup("Hiking", 2)
		p.alice.waitForGroupText(group, expected.String())
		if timer, err := p.alice.GetTimer(client.Chat{Group: group.ID}); err != nil || timer != expected {
			t.Fatalf("GetTimer = %v, %v; expected %v", timer, err, expected)
		}
	}
}
