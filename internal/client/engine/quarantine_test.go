package engine

import (
	"bytes"
	"database/sql"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

// buildEntity returns a mail from sender whose signed content is entity.
func (d *offlineDevice) buildEntity(sender certtest.User, entity string) []byte {
	d.t.Helper()
	content := append(pgpmime.AppendAutocryptHeader(nil, sender.Address, sender.Certificate.Bytes()), entity...)
	signature, err := sender.Identity.SignMessage(content, []*cert.Certificate{d.user.Certificate}, time.Now())
	require.NoError(d.t, err)
	return d.encryptPackets(slices.Concat(pgpmime.NewLiteralPacket(content), signature))
}

func TestDateOutOfRangeBreaksNeitherFetchNorJSON(t *testing.T) {
	stranger := certtest.NewUser(t, "stranger@relay.test")
	for _, date := range []string{"Fri, 31 Dec 9999 23:59:59 -1200", "Sat, 01 Jan 0000 00:00:00 +1200"} {
		d := newOfflineDevice(t)
		d.receiveMail(
			d.buildEntity(stranger, "Message-ID: <a@b>\nDate: "+date+"\n\noriginal"),
			d.buildEntity(stranger, "Chat-Edit: <a@b>\nDate: "+date+"\n\nedited"),
			d.buildEntity(stranger, "In-Reply-To: <a@b>\nContent-Disposition: reaction\nDate: "+date+"\n\n+"))
		d.expectHistory("edited/+")
		// Earlier releases stored such a date.
		require.NoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error {
			_, _, err := tx.InsertMessage(store.Message{MessageID: "old@b", SentAt: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)})
			return err
		}))
		messages, err := d.ListMessages(types.MessageQuery{})
		require.NoError(t, err)
		_, err = json.Marshal(messages)
		require.NoError(t, err)
	}
}

func TestMailThatCannotBeStoredIsKeptAndBlocksNoOther(t *testing.T) {
	peer, directory := certtest.NewUser(t, "peer@relay.test"), t.TempDir()
	d := seedOfflineDevice(t, directory, peer)
	defer func() { require.NoError(t, d.Close()) }()
	database, err := sql.Open("sqlite", store.GetDatabasePath(directory))
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	_, err = database.ExecContext(t.Context(), "CREATE TRIGGER refuse_file BEFORE INSERT ON attachments BEGIN SELECT RAISE(ABORT, 'refused'); END")
	require.NoError(t, err)

	refused := d.buildChat(peer, peer.Certificate, pgpmime.Message{Text: "refused", Attachments: []pgpmime.Attachment{{FileName: "a"}}})
	unparsable := d.buildEntity(peer, "Content-Type: multipart/mixed; boundary=b\n\n"+strings.Repeat("--b\n\ntext\n", 300)+"--b--\n")
	d.receiveMail(d.buildEntity(peer, "\nfirst"), refused, unparsable, d.buildEntity(peer, "\nlast"))
	var keptCount int
	require.NoError(t, database.QueryRowContext(t.Context(), "SELECT count(*) FROM unverified_mail WHERE raw IN (?, ?)", refused, unparsable).Scan(&keptCount))
	if texts := d.joinTexts(); texts != "first,last" || keptCount != 2 {
		t.Errorf("messages are %q and %d mails are kept, expected first,last and 2", texts, keptCount)
	}

	// A failure of the database is not the fault of the mail.
	_, err = database.ExecContext(t.Context(), "DROP TABLE attachments")
	require.NoError(t, err)
	receiveErr := d.receiveBatch(t.Context(), d.user.Address, 1, []fetch.Message{{UID: 5, Raw: refused}})
	lastUID, err := profile.Read(d.Profile, func(tx *store.Tx) (uint32, error) { return getLastStoredUID(tx, d.user.Address, 1) })
	if require.NoError(t, err); receiveErr == nil || lastUID != 4 {
		t.Errorf("receiveBatch returned %v with the cursor at %d, expected an error and 4", receiveErr, lastUID)
	}
}

func TestLargeMailsWithEqualEndsAreBothStored(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	login := bob.getFirstLogin()
	session, err := fetch.Dial(t.Context(), bob.Network, login.Address, login.Password)
	require.NoError(t, err)
	defer session.Close()
	for _, text := range []string{"1", "2"} {
		raw, err := pgpmime.Encrypt(alice.Identity, alice.getCertificate(), []*cert.Certificate{bob.getCertificate()}, pgpmime.Message{
			From: alice.getFirstLogin().Address, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Text: text,
			Attachments: []pgpmime.Attachment{{FileName: "a", Data: make([]byte, 300_000)}},
		})
		require.NoError(t, err)
		require.NoError(t, session.Append(t.Context(), append(raw, bytes.Repeat([]byte("disclaimer\r\n"), 200)...)))
	}
	bob.syncAndExpectInbox("1", "2")
}
