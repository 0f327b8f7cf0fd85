package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func (d *testDevice) expectGroupHistory(groupID string, expected ...string) {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{Group: groupID, SenderOrder: true})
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
				require.NoError(t, carol.Block(alice.Fingerprint()))
			}
			alice.openWithClockOffset(365 * 24 * time.Hour).submitWithoutLogin(types.Draft{Group: group.ID, Text: "2"})
			if syncInTurn(bob, carol); !isBlocked {
				messages, err := carol.ListMessages(types.MessageQuery{Group: group.ID})
				require.NoError(t, err)
				_, err = carol.DeleteMessage(t.Context(), messages[1].ID)
				require.NoError(t, err)
			}
			carol.sendDraft(types.Draft{Group: group.ID, Text: "3"})
			syncInTurn(bob)
			bob.expectGroupHistory(group.ID, "1", "2", "3")
		})
	}
}

// Carol writes a day after Bob's messages, without having read them.
func TestTimeOrdersConcurrentMessagesAfterAFastClock(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	alice.openWithClockOffset(365 * 24 * time.Hour).submitWithoutLogin(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(bob, carol)
	bob.sendDraft(types.Draft{Group: group.ID, Text: "3"})
	bob.sendDraft(types.Draft{Group: group.ID, Text: "4"})
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(24 * time.Hour)
	_, err := carol.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "5"})
	require.NoError(t, err)
	syncInTurn(carol, bob)
	for _, reader := range []*testDevice{bob, carol} {
		reader.expectGroupHistory(group.ID, "1", "2", "3", "4", "5")
	}
}

// Carol writes an hour after Alice, without having read her messages.
func TestUnreadMessagesFromAFastClockPrecedeALaterOne(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	alice = alice.openWithClockOffset(3 * time.Hour)
	for _, text := range []string{"2", "3"} { // They precede the login, and "4" follows it.
		_, err := alice.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: text})
		require.NoError(t, err)
	}
	syncInTurn(alice)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "4"})
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(time.Hour)
	_, err := carol.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "5"})
	require.NoError(t, err)
	syncInTurn(carol, bob, alice)
	for _, reader := range []*testDevice{alice, bob, carol} {
		reader.expectGroupHistory(group.ID, "1", "2", "3", "4", "5")
	}
}

// submitWithoutLogin sends a message that keeps the stamp of the device's clock, as through a stock relay.
func (d *testDevice) submitWithoutLogin(draft types.Draft) {
	d.t.Helper()
	_, err := d.QueueDraft(d.t.Context(), draft)
	require.NoError(d.t, errors.Join(err, d.Outgoing.SubmitOutgoing(d.t.Context())))
	d.relays.WaitUntilSettled()
}
