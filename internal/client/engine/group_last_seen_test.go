package engine

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

func TestGroupMessageFromHistoryMakesItsRecipientsSeen(t *testing.T) {
	testutil.SkipIfShort(t)
	group, _, bob, carol := startGroup(t)
	laptop := bob.linkSibling()
	syncInTurn(laptop, bob)
	backup := bob.writeBackup()
	bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(laptop, bob, laptop, bob)
	phone := bob.restoreFrom(backup, false)
	for range 4 {
		syncInTurn(phone, laptop)
	}
	phone.expectTexts("1", "2")
	if contact, err := phone.GetContact(carol.Fingerprint()); err != nil || contact.LastSeen.IsZero() {
		t.Errorf("the recipient has LastSeen %v, error %v; expected a time", contact.LastSeen, err)
	}
}

func TestGroupMessageRenewsLastSeenOfItsRecipients(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	alice = alice.openWithClockOffset(540 * 24 * time.Hour)
	writtenAfter := alice.Clock.Now().Add(-time.Second)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	if contact, err := alice.GetContact(bob.Fingerprint()); err != nil || contact.LastSeen.Before(writtenAfter) {
		t.Errorf("the recipient has LastSeen %v, error %v; expected at least %v", contact.LastSeen, err, writtenAfter)
	}
}

func TestHistoryCarriesTheMembersOfAGroupOnce(t *testing.T) {
	group, alice, _, _ := startGroup(t)
	phone, from := alice.linkSibling(), alice.getFirstLogin().Address
	syncInTurn(phone, alice, phone)
	require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		for index := range 2 { // Each message takes one mail.
			now := alice.Clock.Now()
			row := store.Message{Group: group.ID, Outgoing: true, From: from, MessageID: fmt.Sprint(index), State: types.MessageStateSubmitted, SentAt: now, StoredAt: now}
			require.NoError(t, alice.Chat.InsertMessage(tx, &row, []pgpmime.Attachment{{FileName: "photo", Data: make([]byte, 2200<<10)}}))
		}
		return alice.Siblings.RequestComparison(tx)
	}))
	syncInTurn(alice, phone, alice, phone)
	var contactCounts []int
	for _, event := range listEvents[types.MessageDownloaded](phone) {
		require.NoError(t, phone.Chat.DecodeBatch([]fetch.Message{{Raw: event.Raw}}, func(mails []chat.IncomingMail) error {
			received := mails[0].Received
			if received == nil || received.Headers[chat.HeaderContactSync] != "history-1" || len(received.Attachments) < 2 {
				return nil
			}
			var document struct{ Contacts []json.RawMessage }
			err := json.Unmarshal(received.Attachments[0].Data, &document)
			contactCounts = append(contactCounts, len(document.Contacts))
			return err
		}))
	}
	if expected := []int{2, 0}; !slices.Equal(contactCounts, expected) {
		t.Errorf("the mails have %v contacts, expected %v", contactCounts, expected)
	}
}
