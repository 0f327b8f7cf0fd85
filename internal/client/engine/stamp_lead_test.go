package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/knownissue"
)

func (d *testDevice) expectGroupHistory(groupID string, expected ...string) {
	d.t.Helper()
	messages, err := d.ListMessages(chat.MessageQuery{Group: groupID, SenderOrder: true})
	var actual []string
	for _, message := range messages {
		actual = append(actual, message.Text)
	}
	if err != nil || !slices.Equal(actual, expected) {
		d.t.Errorf("the history is %q, expected %q; error %v", actual, expected, err)
	}
}

func TestMessageFollowsAnErasedOneFromAFastClock(t *testing.T) {
	t.Parallel()
	for name, isBlocked := range map[string]bool{"blocked": true, "deleted": false} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, carol := startGroup(t)
			if isBlocked {
				requireNoError(t, carol.Block(alice.Fingerprint()))
			}
			alice.openWithClockOffset(365 * 24 * time.Hour).sendDraft(chat.Draft{Group: group.ID, Text: "2"})
			if syncInTurn(bob, carol); !isBlocked {
				messages, err := carol.ListMessages(chat.MessageQuery{Group: group.ID})
				requireNoError(t, err)
				_, err = carol.DeleteMessage(t.Context(), messages[1].ID)
				requireNoError(t, err)
			}
			carol.sendDraft(chat.Draft{Group: group.ID, Text: "3"})
			syncInTurn(bob)
			bob.expectGroupHistory(group.ID, "1", "2", "3")
		})
	}
}

// Carol writes a day after Bob's messages, without having read them.
func TestTimeOrdersConcurrentMessagesAfterAFastClock(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	alice.openWithClockOffset(365 * 24 * time.Hour).sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(bob, carol)
	bob.sendDraft(chat.Draft{Group: group.ID, Text: "3"})
	bob.sendDraft(chat.Draft{Group: group.ID, Text: "4"})
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(24 * time.Hour)
	_, err := carol.QueueDraft(t.Context(), chat.Draft{Group: group.ID, Text: "5"})
	requireNoError(t, err)
	syncInTurn(carol, bob)
	for _, reader := range []*testDevice{bob, carol} {
		reader.expectGroupHistory(group.ID, "1", "2", "3", "4", "5")
	}
}

func TestKnownIssueUnreadMessageFromAFastClockFollowsALaterOne(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	alice.openWithClockOffset(3 * time.Hour).sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(time.Hour)
	_, err := carol.QueueDraft(t.Context(), chat.Draft{Group: group.ID, Text: "3"})
	requireNoError(t, err)
	syncInTurn(carol, bob)
	messages, err := bob.ListMessages(chat.MessageQuery{Group: group.ID, SenderOrder: true})
	if err != nil || len(messages) != 3 {
		t.Fatalf("the history has %d messages, expected 3; error %v", len(messages), err)
	}
	knownissue.ExpectFailure(t, messages[2].Text == "3", "the last message is %q, expected \"3\"", messages[2].Text)
}
