package engine

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

func (d *testDevice) expectStates(expected ...types.MessageState) {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{})
	var states []types.MessageState
	for _, message := range messages {
		states = append(states, message.State)
	}
	if err != nil || !reflect.DeepEqual(states, expected) {
		d.t.Errorf("states = %q, expected %q; error %v", states, expected, err)
	}
}

func TestRestoreSendsNoCancelledMessage(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, cancel := range map[string]func(*testDevice, types.Message) error{
		"contact deleted": func(d *testDevice, message types.Message) error { return d.DeleteContact(message.Contact) },
		"contact blocked": func(d *testDevice, message types.Message) error { return d.Block(message.Contact) },
		"message deleted": func(d *testDevice, message types.Message) error {
			_, err := d.DeleteMessage(d.t.Context(), message.ID)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			carol := createTestDevice(t, relays, 1)
			laptop.importDevice(carol)
			message, bobErr := laptop.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
			_, err := laptop.QueueDraft(t.Context(), types.Draft{Contact: carol.Fingerprint(), Text: "2"})
			backup := laptop.writeBackup()
			require.NoError(t, errors.Join(bobErr, err, cancel(laptop, message), laptop.PublishContactChanges(t.Context())))
			restored := laptop.restoreFrom(backup, false)
			syncInTurn(restored)
			carol.syncAndExpectInbox("2")
			row, err := profile.Read(restored.Profile, func(tx *store.Tx) (store.Message, error) {
				row, _, err := tx.GetMessage(message.ID)
				return row, err
			})
			if err != nil || row.From != "" || row.State != types.MessageStateFailed {
				t.Errorf("the message is %s from %q, expected it to fail unsent; error %v", row.State, row.From, err)
			}
		})
	}
}

func TestCancelledMessageReachesSiblingsAsFailed(t *testing.T) {
	testutil.SkipIfShort(t)
	_, laptop, bob := startChat(t, 2)
	phone, backup := laptop.linkSibling(), laptop.writeBackup()
	laptop.sendDraft(types.Draft{Contact: bob.Fingerprint(), Text: "1", File: &types.File{Name: "a", Data: []byte("a")}})
	_, err := laptop.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "2", File: &types.File{Name: "b", Data: []byte("b")}})
	require.NoError(t, errors.Join(err, laptop.Block(bob.Fingerprint())))
	syncInTurn(laptop, phone)
	phone.expectStates(types.MessageStateSubmitted, types.MessageStateFailed)
	expectConvergence(laptop, phone)

	require.NoError(t, phone.Unblock(bob.Fingerprint()))
	restored := laptop.restoreFrom(backup, false)
	runComparison(restored, phone)
	restored.expectStates(types.MessageStateSubmitted, types.MessageStateFailed)
	if actual, expected := restored.readAllFiles(), laptop.readAllFiles(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("files = %v, expected %v", actual, expected)
	}
	bob.syncAndExpectInbox("1")
}

func TestCancelledMessageThatASiblingHasSentCountsAsSubmitted(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	_, err := laptop.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	phone := laptop.restoreFrom(laptop.writeBackup(), true)
	syncInTurn(phone)
	require.NoError(t, errors.Join(err, laptop.Block(bob.Fingerprint()), laptop.Outgoing.Review(t.Context())))
	laptop.expectStates(types.MessageStateFailed)
	syncInTurn(laptop)
	laptop.expectStates(types.MessageStateSubmitted)
}

func TestCancelledMessageBringsItsGroup(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	phone, offline := laptop.linkSibling(), laptop.openOfflineChat()
	group := laptop.requireGroup(laptop.CreateGroup("a", bob.Fingerprint()))
	timerErr := offline.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour)
	_, err := laptop.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "1"})
	require.NoError(t, errors.Join(timerErr, err, laptop.Block(bob.Fingerprint())))
	syncInTurn(laptop, phone)
	phone.expectTexts("1", hourTimerText)
	relays.Clock().Jump(2 * time.Hour)
	syncInTurn(phone)
	phone.expectTexts(hourTimerText)
	phone.expectMembership(group.ID, bob, true)
}

func TestRefusedMessageStaysFailedAfterABlock(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	_, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountBan, Address: bob.getFirstLogin().Address.String()})
	require.NoError(t, err)
	laptop.sendDraft(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	relays.WaitUntil("the refusal", func() bool {
		syncInTurn(laptop)
		return len(listEvents[types.MessageFailed](laptop)) > 0
	})
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	syncInTurn(laptop, phone)
	laptop.expectStates(types.MessageStateFailed)
	phone.expectStates(types.MessageStateFailed)
}
