package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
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
	require.NoError(t, err)
	for index, device := range []*testDevice{alice.openWithClockOffset(2 * time.Hour), alice} {
		text := fmt.Sprint(8 + index)
		require.NoError(t, errors.Join(device.EditMessage(t.Context(), message.ID, text), device.ReactToMessage(t.Context(), message.ID, text)))
	}
	bob.syncAndExpectInbox("9")
	if message, err = alice.GetMessage(message.ID); err != nil || message.Reactions[alice.Fingerprint()] != "9" {
		t.Errorf("GetMessage = %+v, %v", message, err)
	}
}

func TestSlowSiblingMovesNoEarlierMessage(t *testing.T) {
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
	if history != "1 2 3 4" {
		t.Errorf("history is %q, expected \"1 2 3 4\"", history)
	}
}

// Bob writes "laptop" on one device, and "first" and "second" on another whose clock is slow.
func TestConcurrentMessageKeepsTheOrderOfASlowDevice(t *testing.T) {
	bob, carol := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test")
	d, start := newOfflineDevice(t, bob, carol), time.Now().Add(-3*time.Hour)
	for _, next := range []struct {
		sender       certtest.User
		minute       int
		id, previous string
	}{{bob, 35, "laptop", ""}, {carol, 36, "concurrent", "laptop"}, {carol, 37, "question", "laptop"}, {bob, -20, "first", "question"}, {bob, -19, "second", "concurrent"}} {
		message := pgpmime.Message{MessageID: next.id, Previous: next.previous, Headers: map[string]string{"chat-group-id": "abcdefghijk"}}
		d.receiveDated(next.sender, start.Add(time.Duration(next.minute)*time.Minute), message)
	}
	messages, err := d.ListMessages(types.MessageQuery{Group: "abcdefghijk", SenderOrder: true})
	if err != nil || len(messages) != 5 {
		t.Fatalf("the history has %d messages, expected 5; error %v", len(messages), err)
	}
	index := slices.IndexFunc(messages, func(message types.Message) bool { return message.Text == "second" })
	if index != 4 {
		t.Errorf("the last message has index %d, expected 4", index)
	}
}

// Each writer has read some earlier messages, and its clock may be wrong by a year.
func TestStampsOrderAChatUnderAnyClocksAndArrival(t *testing.T) {
	users := []certtest.User{certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test")}
	offsets := []time.Duration{-365 * 24 * time.Hour, -90 * time.Minute, 0, 5 * time.Minute, 365 * 24 * time.Hour}
	rapid.Check(t, func(rt *rapid.T) {
		d, start := seedOfflineDevice(rt, t.TempDir(), users...), time.Now().Add(-time.Minute)
		defer func() { require.NoError(rt, d.Close()) }()
		var mails [][]byte
		var expected []string
		stamps := map[string]int64{}
		for index := range 6 {
			id, date := fmt.Sprint(index+1), start.Add(rapid.SampledFrom(offsets).Draw(rt, "offset")+time.Duration(index)*time.Second)
			previous := rapid.SampledFrom(append([]string{""}, expected...)).Draw(rt, "previous")
			stamps[id], expected = max(date.UnixMilli(), stamps[previous]+1), append(expected, id)
			headers := map[string]string{"chat-group-id": "abcdefghijk", "vostok-stamp": fmt.Sprint(stamps[id]*10 + int64(index))}
			mails = append(mails, d.buildDated(users[index%2], pgpmime.Message{MessageID: id, Text: id, Date: date, Previous: previous, Headers: headers}))
		}
		d.receiveMail(rapid.Permutation(mails).Draw(rt, "order")...)
		slices.SortStableFunc(expected, func(first, second string) int { return cmp.Compare(stamps[first], stamps[second]) })
		d.expectHistory(strings.Join(expected, " "))
	})
}

func TestMessageFollowsEverythingThatItsWriterHasRead(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	for index, writer := range []*testDevice{bob.openWithClockOffset(3 * time.Hour), carol.openWithClockOffset(-3 * time.Hour), alice} {
		syncInTurn(writer)
		writer.sendDraft(types.Draft{Group: group.ID, Text: fmt.Sprint(index + 2)})
	}
	for _, reader := range []*testDevice{alice, bob, carol} {
		syncInTurn(reader)
		messages, err := reader.ListMessages(types.MessageQuery{Group: group.ID, SenderOrder: true})
		if err != nil || len(messages) != 4 || !slices.IsSortedFunc(messages, func(first, second types.Message) int { return cmp.Compare(first.Text, second.Text) }) {
			t.Errorf("messages = %+v, expected 1 to 4; error %v", messages, err)
		}
	}
}

// The tombstone of "1" has the time of the deletion, which says nothing about the position of "2".
func TestDeletionThatOvertakesAMessageDoesNotMoveItsAnswer(t *testing.T) {
	bob, start := certtest.NewUser(t, "bob@relay2.test"), time.Now().Add(-3*time.Hour)
	for _, isFromSibling := range []bool{false, true} {
		d := newOfflineDevice(t, bob)
		receiveAt := func(minute int, id, previous, deleted string) {
			date := start.Add(time.Duration(minute) * time.Minute)
			headers := map[string]string{"chat-group-id": "abcdefghijk", "vostok-stamp": fmt.Sprint(date.UnixMilli()), "chat-delete": deleted}
			d.receiveDated(bob, date, pgpmime.Message{MessageID: id, Previous: previous, Headers: headers})
		}
		receiveAt(3, "3", "missing", "")
		if !isFromSibling {
			receiveAt(50, "deletion", "3", "1")
		}
		if receiveAt(2, "2", "1", ""); isFromSibling {
			require.NoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error {
				return d.Chat.InsertMessage(tx, &store.Message{
					Kind: store.KindTombstone, MessageID: "1", Contact: bob.Certificate.Fingerprint(), Group: "abcdefghijk",
					State: types.MessageStateReceived, SentAt: start.Add(50 * time.Minute), StoredAt: time.Now(),
				}, nil)
			}))
		}
		d.expectHistory("2 3")
	}
}
