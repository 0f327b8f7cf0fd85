package interop

import (
	"strings"
	"testing"

	"example.org/vostok/client"
)

func TestHTMLFromDeltaChatArrivesAsAFile(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	const content = "the door code is 4711"
	for _, text := range []string{"", "the start [...]"} {
		p.sendFromBob(map[string]any{"text": text, "html": "<p>" + content + "</p>"})
	}
	for _, message := range p.alice.waitForMessages("both have arrived", func(messages []client.Message) bool { return len(messages) == 2 }) {
		if file, err := p.alice.ReadAttachment(message.ID, 0); err != nil || !strings.Contains(string(file.Data), content) {
			t.Errorf("message %q has the file %q, expected %q; error %v", message.Text, file.Data, content, err)
		}
	}
}
