package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
)

func TestKnownIssueGroupMessageFromAFastClockOutlastsAContactDeletion(t *testing.T) {
	group, phone, bob, _ := startGroup(t)
	laptop := phone.linkSibling()
	syncInTurn(laptop, phone)
	phone = phone.openWithClockOffset(48 * time.Hour)
	laptop = laptop.openWithClockOffset(49 * time.Hour)
	laptop.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectTexts("1", "2")
	requireNoError(t, phone.DeleteContact(bob.Fingerprint()))
	syncInTurn(phone, laptop, phone, laptop)
	contact, err := profile.Read(laptop.Profile, func(tx *store.Tx) (store.Contact, error) { return contacts.RequireContact(tx, bob.Fingerprint()) })
	if err != nil || contact.DeletedAt.IsZero() {
		t.Fatalf("the sibling has not received the deletion, error %v", err)
	}
	knownissue.ExpectFailure(t, contact.IsDeleted(), "the sibling keeps the deleted contact")
}

func TestKnownIssueBlockKeepsAMessageFailedThatASiblingHasDelivered(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	request := server.AccountRequest{Action: server.AccountBan, Address: bob.getFirstLogin().Address.String()}
	_, err := relays.Server(1).ManageAccount(t.Context(), request)
	requireNoError(t, err)
	laptop.sendDraft(chat.Draft{Contact: bob.Fingerprint(), Text: "1"})
	relays.WaitUntil("the refusal", func() bool {
		syncInTurn(laptop, phone)
		return len(listEvents[chat.MessageFailed](laptop)) > 0 && len(listEvents[chat.MessageFailed](phone)) > 0
	})
	request.Action = server.AccountResume
	_, err = relays.Server(1).ManageAccount(t.Context(), request)
	requireNoError(t, err)
	relays.Clock().Jump(15 * time.Minute)
	bob.syncUntilInbox([]*testDevice{phone}, "1")
	requireNoError(t, laptop.Block(bob.Fingerprint()))
	syncInTurn(laptop, phone, laptop)
	messages, err := laptop.ListMessages(chat.MessageQuery{Contact: bob.Fingerprint()})
	requireNoError(t, err)
	knownissue.ExpectFailure(t, messages[0].State == chat.MessageStateSubmitted, "the delivered message is %s", messages[0].State)
}

// Bob writes "laptop" on one device, and "first" and "second" on another whose clock is slow.
func TestKnownIssueConcurrentMessageReversesThoseOfASlowDevice(t *testing.T) {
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
	messages, err := d.ListMessages(chat.MessageQuery{Group: "abcdefghijk", SenderOrder: true})
	if err != nil || len(messages) != 5 {
		t.Fatalf("the history has %d messages, expected 5; error %v", len(messages), err)
	}
	index := slices.IndexFunc(messages, func(message chat.Message) bool { return message.Text == "second" })
	knownissue.ExpectFailure(t, index == 4, "the last message has index %d, expected 4", index)
}
