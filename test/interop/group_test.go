package interop

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

// waitForGroup returns the ID of the chat with the given name, once it has
// memberCount members.
func (u *deltaChatUser) waitForGroup(name string, memberCount int) (chatID int, contactIDs []int) {
	u.t.Helper()
	u.relays.WaitUntil("Delta Chat shows the group "+name, func() bool {
		for _, chatID = range u.listChats() {
			var chat struct{ Name string }
			u.callMethod(&chat, "get_basic_chat_info", chatID)
			u.callMethod(&contactIDs, "get_chat_contacts", chatID)
			if chat.Name == name && len(contactIDs) == memberCount {
				return true
			}
		}
		return false
	})
	return chatID, contactIDs
}

func (u vostokUser) waitForGroup(name string, memberCount int) (group client.Group) {
	u.t.Helper()
	u.relays.WaitUntil("Vostok shows the group "+name, func() bool {
		require.NoError(u.t, u.Sync(u.t.Context()))
		var err error
		group, err = u.FindGroup(name)
		return err == nil && len(group.Members) == memberCount
	})
	return group
}

func (u vostokUser) sendDraft(draft client.Draft) {
	u.t.Helper()
	if message, err := u.SendDraft(u.t.Context(), draft); err != nil || message.State != client.MessageStateSubmitted {
		u.t.Fatalf("send %q: state %v, error %v", draft.Text, message.State, err)
	}
}

func (u vostokUser) waitForGroupText(group client.Group, text string) {
	u.t.Helper()
	u.relays.WaitUntil("Vostok has received "+text, func() bool {
		require.NoError(u.t, u.Sync(u.t.Context()))
		messages, err := u.ListMessages(client.MessageQuery{Group: group.ID})
		require.NoError(u.t, err)
		return slices.ContainsFunc(messages, func(message client.Message) bool { return message.Text == text })
	})
}

func TestDeltaChatJoinsOurGroup(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	carol := newVostokUser(t, p.relays, 0, "Carol")
	carolFingerprint := p.alice.importCard(carol.exportCard())
	group, err := p.alice.CreateGroup("Wandern im Süden", p.bobFingerprint)
	require.NoError(t, err)
	p.alice.sendDraft(client.Draft{Group: group.ID, Text: "welcome"})
	chatID, _ := p.bob.waitForGroup(group.Name, 2)
	p.bob.waitForTexts(chatID, "welcome")
	p.bob.callMethod(nil, "accept_chat", chatID)

	// Bob has Carol's key and addresses from Alice's gossip alone.
	_, err = p.alice.AddGroupMember(t.Context(), group.ID, carolFingerprint)
	require.NoError(t, err)
	_, contactIDs := p.bob.waitForGroup(group.Name, 3)
	p.bob.sendText(chatID, "hello Carol")
	p.alice.waitForGroupText(group, "hello Carol")
	carol.waitForGroupText(group, "hello Carol")

	// Carol's update does not go to Bob, but Alice gossips her new list.
	require.NoError(t, carol.Block(p.bobFingerprint))
	moved := carol.moveNow(2)
	p.alice.waitForAddresses(carolFingerprint, moved.Address)
	p.alice.sendDraft(client.Draft{Group: group.ID, Text: "with gossip"})
	p.bob.waitForAddresses(slices.Max(contactIDs), moved.Address)

	_, err = p.alice.RemoveGroupMember(t.Context(), group.ID, carolFingerprint)
	require.NoError(t, err)
	_, err = p.alice.RenameGroup(t.Context(), group.ID, "Hiking")
	require.NoError(t, err)
	p.bob.waitForGroup("Hiking", 2)
	_, err = p.alice.RemoveGroupMember(t.Context(), group.ID, p.alice.Fingerprint())
	require.NoError(t, err)
	p.bob.waitForGroup("Hiking", 1)
	p.bob.waitForTexts(chatID, "welcome", "with gossip")
}

func TestVostokJoinsAGroupOfDeltaChat(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	carol := newVostokUser(t, p.relays, 2, "Carol")
	carolContactID, _ := p.bob.importCard(carol.exportCard())
	var chatID int
	p.bob.callMethod(&chatID, "create_group_chat", "Küche", false)
	p.bob.callMethod(nil, "add_contact_to_chat", chatID, p.aliceContactID)
	p.bob.sendText(chatID, "welcome")
	group := p.alice.waitForGroup("Küche", 2)

	p.bob.callMethod(nil, "add_contact_to_chat", chatID, carolContactID)
	p.alice.waitForGroup("Küche", 3)
	p.alice.sendDraft(client.Draft{Group: group.ID, Text: "hello all"})
	p.bob.waitForTexts(chatID, "hello all")
	carol.waitForGroupText(group, "hello all")

	p.waitForNextVersion()
	p.bob.callMethod(nil, "remove_contact_from_chat", chatID, carolContactID)
	p.bob.callMethod(nil, "set_chat_name", chatID, "Kitchen")
	p.alice.waitForGroup("Kitchen", 2)
	if members := carol.waitForGroup("Küche", 2).Members; slices.Contains(members, carol.Fingerprint()) {
		t.Errorf("Carol is still among %v", members)
	}
}

func TestFilesPassBothWays(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	// Delta Chat sends a large file as two mails: the text, and the file.
	for index, size := range []int{1000, 1 << 20} {
		data := make([]byte, size)
		_, err := rand.Read(data)
		require.NoError(t, err)
		name := []string{"Grüße 1.bin", "large.bin"}[index]

		p.alice.sendDraft(client.Draft{Contact: p.bobFingerprint, Text: name, File: &client.File{Name: name, Data: data}})
		p.relays.WaitUntil("Delta Chat has the file", func() bool { return len(p.bob.listMessages(p.chatID)) > index })
		received := p.bob.listMessages(p.chatID)[index]
		if stored, err := os.ReadFile(received.File); err != nil || received.FileName != name || received.Text != name || !bytes.Equal(stored, data) {
			t.Errorf("Delta Chat received %+v, error %v", received, err)
		}

		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		p.bob.callMethod(nil, "send_msg", p.chatID, map[string]any{"text": name, "file": path, "filename": name, "viewtype": "File"})
		var hasText, hasFile bool
		p.relays.WaitUntil("Vostok has the text and the file", func() bool {
			hasText = slices.Contains(p.alice.listTexts(), name)
			messages, err := p.alice.ListMessages(client.MessageQuery{IncomingOnly: true})
			require.NoError(t, err)
			for _, message := range messages {
				file, err := p.alice.ReadAttachment(message.ID, 0)
				hasFile = hasFile || (err == nil && file.Name == name && bytes.Equal(file.Data, data))
			}
			return hasText && hasFile
		})
	}
}
