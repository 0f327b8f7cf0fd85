package engine

import (
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

// After an edit under a fast clock, both devices date theirs 1 ms later, and the last to arrive wins the tie.
func TestKnownIssueConcurrentEditsDiverge(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	message, err := laptop.Send(t.Context(), bob.Fingerprint(), "six")
	require.NoError(t, err)
	require.NoError(t, laptop.openWithClockOffset(2*time.Hour).EditMessage(t.Context(), message.ID, "seven"))
	syncInTurn(laptop, phone)
	require.NoError(t, laptop.openOfflineChat().EditMessage(t.Context(), message.ID, "eight"))
	phoneID := phone.findMessageID("seven")
	require.NoError(t, phone.openOfflineChat().EditMessage(t.Context(), phoneID, "nine"))
	syncInTurn(phone, laptop, phone)
	runComparison(laptop, phone)
	onLaptop, err := laptop.GetMessage(message.ID)
	require.NoError(t, err)
	onPhone, err := phone.GetMessage(phoneID)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, onLaptop.Text == onPhone.Text, "the devices show %q and %q, expected one text", onLaptop.Text, onPhone.Text)
}

// Each draft has its own transaction. The trigger fails the second, as a disk that has just filled does.
func TestKnownIssueFailedSendOfTwoFilesSendsTheFirst(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	database, err := sql.Open("sqlite", store.GetDatabasePath(alice.directory))
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	_, err = database.ExecContext(t.Context(),
		"CREATE TRIGGER refuse_second_file BEFORE INSERT ON attachments WHEN EXISTS (SELECT 1 FROM attachments) BEGIN SELECT RAISE(ABORT, 'refused'); END")
	require.NoError(t, err)
	var drafts []types.Draft
	for _, name := range []string{"first", "second"} {
		drafts = append(drafts, types.Draft{Contact: bob.Fingerprint(), Text: name, File: &types.File{Name: name, Data: []byte(name)}})
	}
	_, err = alice.SendDrafts(t.Context(), drafts)
	require.ErrorContains(t, err, "refused")
	syncInTurn(alice, bob)
	knownissue.ExpectFailure(t, len(bob.listInbox()) == 0, "the recipient has %q, expected nothing", bob.listInbox())
}
