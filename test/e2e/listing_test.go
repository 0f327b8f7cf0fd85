package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/relay/relaytest"
)

// A long listing is formatted in pages, some of which are empty here.
func TestLongInboxIsCompleteAndInOrder(t *testing.T) {
	t.Parallel()
	const messageCount = 12_289
	alice := createProfile(t, relaytest.Start(t, 1, relaytest.Options{}).NetworkFile(), "relay1.test")
	database, err := store.Open(alice.directory)
	require.NoError(t, err)
	var expected []string
	require.NoError(t, database.Update(t.Context(), func(tx *store.Tx) error {
		for index := range messageCount {
			message := store.Message{Contact: "AB", MessageID: fmt.Sprint(index), Text: fmt.Sprint("<", index), Outgoing: index < 1500 || index/2500 == 2}
			if !message.Outgoing {
				expected = append(expected, message.Text)
			}
			if _, _, err := tx.InsertMessage(message); err != nil {
				return err
			}
		}
		return nil
	}))
	require.NoError(t, database.Close())

	var messages []struct{ Text string }
	alice.query(&messages, "inbox")
	output, err := alice.run(nil, "inbox")
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	if len(messages) != len(expected) || len(lines) != len(expected) {
		t.Fatalf("%d JSON messages and %d lines, expected %d", len(messages), len(lines), len(expected))
	}
	for index, text := range expected {
		if messages[index].Text != text || !strings.HasSuffix(lines[index], ": "+text) {
			t.Fatalf("message %d is %q and %q, expected %q", index, messages[index].Text, lines[index], text)
		}
	}
}
