package interop

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// waitUntilWritable syncs inviter until Delta Chat can write to a chat that it has joined.
func (u *deltaChatUser) waitUntilWritable(chatID int, inviter vostokUser) {
	u.t.Helper()
	u.relays.WaitUntil("Delta Chat has joined", func() bool {
		require.NoError(u.t, inviter.Sync(u.t.Context()))
		var canSend bool
		u.callMethod(&canSend, "can_send", chatID)
		return canSend
	})
}

func TestDeltaChatOpensOurInviteLinks(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob, carol := newVostokUser(t, relays, 0, "Alice"), newDeltaChatUser(t, relays, 1, "Bob"), newDeltaChatUser(t, relays, 1, "Carol")
	link, err := alice.GetInviteLink("")
	require.NoError(t, err)
	var chatID int
	bob.callMethod(&chatID, "secure_join", link)
	bob.waitUntilWritable(chatID, alice)
	bob.sendText(chatID, "joined")
	alice.waitForTexts("joined")
	contact, err := alice.FindContact("Bob")
	require.NoError(t, err)
	alice.sendText(contact.Fingerprint, "welcome")
	bob.waitForTexts(chatID, "welcome")

	group, err := alice.CreateGroup("Hiking & more", contact.Fingerprint)
	require.NoError(t, err)
	link, err = alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	carol.callMethod(&chatID, "secure_join", link)
	carol.waitUntilWritable(chatID, alice)
	carol.sendText(chatID, "in the group")
	alice.waitForTexts("joined", "in the group")
	relays.WaitUntil("Bob has Carol's message", func() bool {
		return slices.ContainsFunc(bob.listChats(), func(chatID int) bool {
			return slices.ContainsFunc(bob.listMessages(chatID), func(message deltaChatMessage) bool { return message.Text == "in the group" })
		})
	})
}

func TestWeOpenDeltaChatsInviteLinks(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bob := newDeltaChatUser(t, relays, 1, "Bob")
	var groupChatID int
	bob.callMethod(&groupChatID, "create_group_chat", "Hiking", false)
	var contactLink, groupLink string
	bob.callMethod(&contactLink, "get_chat_securejoin_qr_code", nil)
	bob.callMethod(&groupLink, "get_chat_securejoin_qr_code", groupChatID)

	alice := newVostokUser(t, relays, 0, "Alice")
	invitation, err := alice.Join(t.Context(), contactLink)
	require.NoError(t, err)
	var chatID int
	relays.WaitUntil("Delta Chat has accepted Alice", func() bool {
		require.NoError(t, alice.Sync(t.Context()))
		var contactIDs []int
		if bob.callMethod(&contactIDs, "get_contact_ids", 0, "Alice"); len(contactIDs) > 0 {
			bob.callMethod(&chatID, "get_chat_id_by_contact_id", contactIDs[0])
		}
		return chatID != 0
	})
	alice.sendText(invitation.Contact, "joined")
	bob.waitForTexts(chatID, "joined")
	if texts := alice.listTexts(); len(texts) > 0 {
		t.Errorf("the handshake is shown as %q", texts)
	}

	// Alice has Bob's key by now, and Carol has not.
	var expected []string
	for _, joiner := range []vostokUser{alice, newVostokUser(t, relays, 0, "Carol")} {
		invitation, err = joiner.Join(t.Context(), groupLink)
		require.NoError(t, err)
		joiner.waitForMessages("Delta Chat has added the member", func([]client.Message) bool {
			group, _ := joiner.GetGroup(invitation.Group)
			return slices.Contains(group.Members, joiner.Fingerprint())
		})
		_, err = joiner.SendDraft(t.Context(), client.Draft{Group: invitation.Group, Text: "hello"})
		require.NoError(t, err)
		expected = append(expected, "hello")
		bob.waitForTexts(groupChatID, expected...)
	}
}
