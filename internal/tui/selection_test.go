package tui

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

func TestChangedChatListDoesNotRedirectTyping(t *testing.T) {
	bob := client.Contact{Fingerprint: client.Fingerprint(strings.Repeat("B", 40)), Name: "Bob"}
	carol := client.Contact{Fingerprint: client.Fingerprint(strings.Repeat("C", 40)), Name: "Carol"}
	for name, initial := range map[string][]client.Contact{"selected chat disappears": {bob, carol}, "first chat appears": nil} {
		t.Run(name, func(t *testing.T) {
			session := NewSession(Options{})
			session.model.setChats(initial, nil)
			pressed, err := newKeyReader(strings.NewReader("a")).readKey()
			require.NoError(t, err)
			session.handleKey(t.Context(), pressed)
			session.model.setChats([]client.Contact{carol}, nil)
			if frame := session.model.renderFrame(100, 20); strings.Contains(frame, "> Carol") {
				t.Fatal("the selection has moved to Carol")
			}
			if session.handleKey(t.Context(), key{code: keyEnter}); !strings.Contains(session.model.notice, "no chat") {
				t.Errorf("notice = %q, expected a refusal", session.model.notice)
			}
		})
	}
}
