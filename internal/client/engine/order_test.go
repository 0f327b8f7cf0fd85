package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/knownissue"
)

func TestAnswerFollowsItsQuestion(t *testing.T) {
	bob, carol := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test")
	type entry struct {
		sender                certtest.User
		minute                int
		id, previous, deleted string
	}
	for name, entries := range map[string][]entry{
		"late question": {{bob, 10, "1", "", ""}, {carol, 1, "3", "2", ""}, {carol, 2, "4", "missing", ""}, {bob, 11, "2", "1", ""}},
		"slow sibling":  {{bob, 10, "1", "", ""}, {bob, 50, "2", "1", ""}, {carol, 60, "3", "2", ""}, {bob, 20, "4", "3", ""}},
		"slow sibling after a concurrent message": {
			{bob, 0, "1", "", ""}, {bob, 35, "2", "1", ""}, {bob, 37, "3", "1", ""}, {bob, 20, "4", "3", ""},
		},
		"slow sibling's answer overtakes": {
			{bob, 30, "1", "", ""}, {bob, 40, "2", "1", ""}, {bob, -50, "4", "3", ""}, {bob, 45, "3", "2", ""},
		},
		"late parent of a slow sibling's messages": {
			{bob, 35, "1", "", ""}, {bob, -20, "3", "2", ""}, {carol, 36, "0", "1", "draft"}, {bob, -19, "4", "0", ""}, {carol, 37, "2", "1", ""},
		},
		"deleted draft": {{bob, 1, "0", "", "draft"}, {bob, 2, "1", "", ""}, {carol, 4, "3", "", ""}, {carol, 5, "4", "", ""}, {carol, 3, "2", "1", ""}},
		"cycle":         {{bob, 1, "1", "4", ""}, {carol, 2, "2", "1", ""}, {bob, 3, "3", "2", ""}, {carol, 4, "4", "3", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			d, start := newOfflineDevice(t, bob, carol), time.Now().Add(-3*time.Hour)
			for _, next := range entries {
				headers := map[string]string{"chat-group-id": "abcdefghijk", "chat-delete": next.deleted}
				d.receiveDated(next.sender, start.Add(time.Duration(next.minute)*time.Minute), pgpmime.Message{MessageID: next.id, Previous: next.previous, Headers: headers})
			}
			d.expectHistory("1 2 3 4")
		})
	}
}

func TestAmendmentsApplyAfterAClockCorrection(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	message, err := alice.Send(t.Context(), bob.Fingerprint(), "7")
	requireNoError(t, err)
	for index, device := range []*testDevice{alice.openWithClockOffset(2 * time.Hour), alice} {
		text := fmt.Sprint(8 + index)
		requireNoError(t, errors.Join(device.EditMessage(t.Context(), message.ID, text), device.ReactToMessage(t.Context(), message.ID, text)))
	}
	bob.syncAndExpectInbox("9")
	if message, err = alice.GetMessage(message.ID); err != nil || message.Reactions[alice.Fingerprint()] != "9" {
		t.Errorf("GetMessage = %+v, %v", message, err)
	}
}

func TestKnownIssueSlowSiblingMovesAnEarlierMessage(t *testing.T) {
	bob, carol := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test")
	d, start := newOfflineDevice(t, bob, carol), time.Now().Add(-3*time.Hour)
	receiveAt := func(sender certtest.User, offset time.Duration, id, previous string) {
		d.receiveDated(sender, start.Add(offset), pgpmime.Message{MessageID: id, Previous: previous, Headers: map[string]string{"chat-group-id": "abcdefghijk"}})
	}
	receiveAt(bob, 0, "1", "")
	receiveAt(bob, 40*time.Minute, "2", "1")
	receiveAt(carol, 41*time.Minute, "3", "1")
	receiveAt(bob, time.Second, "4", "3") // A slow device dates it just after the last own message of its next hour.
	history := d.describeHistory()
	knownissue.ExpectFailure(t, history == "1 2 3 4", "history is %q, expected \"1 2 3 4\"", history)
}
