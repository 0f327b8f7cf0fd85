package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// chatPair is a one-to-one chat between Vostok and Delta Chat.
type chatPair struct {
	alice  vostokUser
	bob    *deltaChatUser
	bobKey client.Fingerprint
	chatID int
}

func startChatPair(t *testing.T) chatPair {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	pair := chatPair{alice: newVostokUser(t, relays, 0, "Alice"), bob: newDeltaChatUser(t, relays, 1, "Bob")}
	pair.bobKey = pair.alice.importCard(pair.bob.exportCard())
	_, pair.chatID = pair.bob.importCard(pair.alice.exportCard())
	return pair
}

// waitForMessages syncs until the incoming messages satisfy isExpected, and returns them.
func (u vostokUser) waitForMessages(description string, isExpected func([]client.Message) bool) (messages []client.Message) {
	u.t.Helper()
	u.relays.WaitUntil(description, func() bool {
		require.NoError(u.t, u.Sync(u.t.Context()))
		var err error
		messages, err = u.ListMessages(client.MessageQuery{IncomingOnly: true, SenderOrder: true})
		require.NoError(u.t, err)
		return isExpected(messages)
	})
	return messages
}

func (p chatPair) sendFromBob(data map[string]any) (messageID int) {
	p.bob.t.Helper()
	p.bob.callMethod(&messageID, "send_msg", p.chatID, data)
	return messageID
}

func (p chatPair) getBobsTimer() (seconds int) {
	p.bob.t.Helper()
	p.bob.callMethod(&seconds, "get_chat_ephemeral_timer", p.chatID)
	return seconds
}

func TestTimerSurvivesAReplyAndChangesBothWays(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	chat := client.Chat{Contact: p.bobKey}
	p.bob.sendText(p.chatID, "stays")
	p.alice.waitForTexts("stays")
	p.bob.callMethod(nil, "set_chat_ephemeral_timer", p.chatID, 3600)
	p.alice.sendText(p.bobKey, "before the change has arrived")
	p.bob.sendText(p.chatID, "disappears")
	messages := p.alice.waitForMessages("the timer has arrived", func(messages []client.Message) bool { return len(messages) == 3 })
	p.alice.sendText(p.bobKey, "reply")
	p.bob.waitForTexts(p.chatID, "before the change has arrived", "reply")
	timer, err := p.alice.GetTimer(chat)
	if last := messages[2]; err != nil || timer != time.Hour || p.getBobsTimer() != 3600 || !messages[1].ExpiresAt.IsZero() || last.ExpiresAt.Sub(last.StoredAt) != time.Hour {
		t.Fatalf("timers are %v and %d s, error %v, messages %+v", timer, p.getBobsTimer(), err, messages)
	}
	for _, seconds := range []int{7200, 0} {
		require.NoError(t, p.alice.SetTimer(t.Context(), chat, time.Duration(seconds)*time.Second))
		p.bob.relays.WaitUntil("Delta Chat has the timer", func() bool { return p.getBobsTimer() == seconds })
	}
}

func TestEditsReactionsAndDeletionsGoBothWays(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	bobsID := p.sendFromBob(map[string]any{"text": "tpyo"})
	p.bob.callMethod(nil, "send_edit_request", bobsID, "> typo")
	p.bob.callMethod(nil, "send_reaction", bobsID, []string{"👍"})
	received := p.alice.waitForMessages("Vostok shows the edit and the reaction", func(messages []client.Message) bool {
		return len(messages) == 1 && messages[0].Text == "> typo" && messages[0].IsEdited && messages[0].Reactions[p.bobKey] == "👍"
	})
	require.NoError(t, p.alice.ReactToMessage(t.Context(), received[0].ID, "🎉"))
	p.bob.relays.WaitUntil("Delta Chat shows the reaction", func() bool {
		var shown struct{ Reactions []struct{ Emoji string } }
		p.bob.callMethod(&shown, "get_message_reactions", bobsID)
		return slices.Contains(shown.Reactions, struct{ Emoji string }{"🎉"})
	})
	p.bob.callMethod(nil, "delete_messages_for_all", []int{bobsID})
	p.alice.waitForMessages("Vostok has deleted the message", func(messages []client.Message) bool { return len(messages) == 0 })

	sent, err := p.alice.Send(t.Context(), p.bobKey, "frist")
	require.NoError(t, err)
	require.NoError(t, p.alice.EditMessage(t.Context(), sent.ID, "first"))
	p.bob.relays.WaitUntil("Delta Chat shows the edit", func() bool {
		shown := p.bob.listMessages(p.chatID)
		return len(shown) == 1 && shown[0].Text == "first"
	})
	if isForEveryone, err := p.alice.DeleteMessage(t.Context(), sent.ID); err != nil || !isForEveryone {
		t.Fatalf("DeleteMessage = %t, %v", isForEveryone, err)
	}
	p.bob.relays.WaitUntil("Delta Chat has deleted the message", func() bool { return len(p.bob.listMessages(p.chatID)) == 0 })
}

func TestTextSurvivesInBothDirections(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	p.bob.callMethod(nil, "set_config", "selfstatus", "my bio")
	texts := []string{
		"> not a quote\nreply", ">", "a\n-- \nb", "-- \nb", "a\n\n--\nb", "---\n___", "  indented \nFrom x\n.", "ü\t😀 =20",
		"---------- Forwarded message ----------\nFrom: me\n\ntext",
	}
	for _, text := range texts {
		p.alice.sendText(p.bobKey, text)
	}
	p.bob.waitForTexts(p.chatID, texts...)
	// Delta Chat itself takes the last one for a forwarded message.
	texts = texts[:len(texts)-1]
	var lastID int
	for _, text := range texts {
		lastID = p.sendFromBob(map[string]any{"text": text})
	}
	p.sendFromBob(map[string]any{"text": "answer", "quotedMessageId": lastID})
	messages := p.alice.waitForMessages("all have arrived", func(messages []client.Message) bool { return len(messages) > len(texts) })
	for index, expected := range append(texts, "answer") {
		if messages[index].Text != expected {
			t.Errorf("message %d is %q, expected %q", index, messages[index].Text, expected)
		}
	}
	if contact, err := p.alice.GetContact(p.bobKey); err != nil || contact.Bio != "my bio" || messages[len(texts)].Quote != texts[len(texts)-1] {
		t.Errorf("bio is %q, error %v, messages %+v", contact.Bio, err, messages)
	}
}

// Delta Chat sends the text and a large file as two mails.
func TestDeletionRemovesALargeFileAndItsText(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	path := filepath.Join(t.TempDir(), "large.bin")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("0123456789"), 100_000), 0o600))
	bobsID := p.sendFromBob(map[string]any{"text": "captoin", "file": path, "filename": "large.bin"})
	p.bob.callMethod(nil, "send_edit_request", bobsID, "caption")
	p.alice.waitForMessages("Vostok has the file and the edited text", func(messages []client.Message) bool {
		text, size := "", 0
		for _, message := range messages {
			for _, attachment := range message.Attachments {
				size += attachment.Size
			}
			text += message.Text
		}
		return text == "caption" && size == 1_000_000
	})
	p.bob.callMethod(nil, "delete_messages_for_all", []int{bobsID})
	p.alice.waitForMessages("Vostok has deleted both", func(messages []client.Message) bool { return len(messages) == 0 })
}
