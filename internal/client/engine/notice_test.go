package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
)

func TestOnlyTextsOfProgramsAreNotices(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	alice.requireGroup(alice.RenameGroup(t.Context(), group.ID, "later"))
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Group: group.ID}, 7*24*time.Hour))
	_, err := alice.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "by hand"})
	require.NoError(t, err)
	syncInTurn(bob)
	for _, device := range []*testDevice{alice, bob} {
		messages, err := device.ListMessages(types.MessageQuery{Limit: 3})
		require.NoError(t, err)
		notices := map[string]bool{}
		for _, message := range messages {
			notices[message.Text] = message.IsNotice
		}
		require.Equal(t, map[string]bool{`Renamed the group to "later".`: true, "Messages now disappear after 7 days.": true, "by hand": false}, notices)
	}
}

func TestEventMarksAPostmastersMessageAsANotice(t *testing.T) {
	postmaster, bob := certtest.NewUser(t, notice.Sender("relay2.test")), certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, postmaster, bob)
	d.receiveDated(postmaster, time.Now(), pgpmime.Message{Text: "closing"})
	d.receiveDated(bob, time.Now(), pgpmime.Message{Text: "hello"})
	notices := map[string]bool{}
	for _, event := range d.events {
		if stored, isMessage := event.(types.MessageStored); isMessage {
			notices[stored.Message.Text] = stored.Message.IsNotice
		}
	}
	require.Equal(t, map[string]bool{"closing": true, "hello": false}, notices)
}
