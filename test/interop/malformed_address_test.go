package interop

import (
	"strings"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
)

// Stock relays give out local parts with a trailing dot, which is no dot-atom.
func TestMemberWithAMalformedAddressAffectsNoOtherMember(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	_, certificate := certtest.NewPlainKey(t, "john@mail.test")
	card := strings.ReplaceAll(string(vcard.Format(vcard.Card{Address: "john@mail.test", Certificate: certificate})), "john@", "john.@")
	var groupID int
	p.bob.callMethod(&groupID, "create_group_chat", "Team", false)
	for _, memberCard := range [][]byte{[]byte(card), p.alice.exportCard()} {
		contactID, _ := p.bob.importCard(memberCard)
		p.bob.callMethod(nil, "add_contact_to_chat", groupID, contactID)
	}
	p.bob.sendText(groupID, "hello")
	p.alice.waitForMessages("the group message has arrived", func(messages []client.Message) bool { return len(messages) > 0 })
	if groups, err := p.alice.ListGroups(); err != nil || len(groups) != 1 || len(groups[0].Members) != 3 {
		t.Errorf("groups = %+v, %v; expected one with 3 members", groups, err)
	}
}
