package engine

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/pgppacket"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/timing"
)

// buildDated is buildChat with the Date of message.
func (d *offlineDevice) buildDated(sender certtest.User, message pgpmime.Message) []byte {
	d.t.Helper()
	message.From = sender.Address
	raw, err := pgpmime.Encrypt(sender.Identity, sender.Certificate, []*cert.Certificate{d.user.Certificate}, message)
	require.NoError(d.t, err)
	return raw
}

// encryptPackets returns a mail with arbitrary packets below the encryption.
func (d *offlineDevice) encryptPackets(packets []byte) []byte {
	d.t.Helper()
	sessionKey := make([]byte, pgpmime.SessionKeySize)
	keyPacket, keyErr := pgpmime.EncryptSessionKey(sessionKey, 2, d.user.Certificate, rand.Reader)
	payload, payloadErr := pgpmime.EncryptPayload(sessionKey, 2, packets, rand.Reader)
	require.NoError(d.t, errors.Join(keyErr, payloadErr))
	return pgpmime.Envelope{From: "carol@mail.test", MessageID: pgpmime.NewMessageID(), Date: time.Now(), KeyPackets: [][]byte{keyPacket}, Payload: payload}.Encode()
}

// signPlainMail returns the packets of a text from a mail program. carried may be nil.
func signPlainMail(t *testing.T, signer *openpgp.Entity, carried *cert.Certificate, text string) []byte {
	t.Helper()
	content := []byte("\r\n" + text)
	if carried != nil {
		content = append(pgpmime.AppendAutocryptHeader(nil, "carol@mail.test", carried.Bytes()), content...)
	}
	var signature bytes.Buffer
	require.NoError(t, openpgp.DetachSign(&signature, []*openpgp.Entity{signer}, bytes.NewReader(content), nil))
	return slices.Concat(pgpmime.NewLiteralPacket(content), signature.Bytes())
}

// describeHistory lists the shown messages in the senders' order.
func (d *offlineDevice) describeHistory() string {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{SenderOrder: true})
	require.NoError(d.t, err)
	var entries []string
	for _, message := range messages {
		entry := message.Text
		for _, reaction := range message.Reactions {
			entry += "/" + reaction
		}
		entries = append(entries, entry)
	}
	return strings.Join(entries, " ")
}

func (d *offlineDevice) expectHistory(expected string) {
	d.t.Helper()
	if actual := d.describeHistory(); actual != expected {
		d.t.Fatal(fmt.Sprintf("history is %.200q, expected %q", actual, expected))
	}
}

func TestSubkeySignsWithoutAutocryptUntilTheKeyIsRevoked(t *testing.T) {
	d := newOfflineDevice(t)
	carol, _ := certtest.NewPlainKey(t, "carol@mail.test")
	require.NoError(t, carol.AddSigningSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}))
	original := certtest.ParseEntity(t, carol)
	// The first mail of the batch brings the key for the second.
	d.receiveMail(d.encryptPackets(signPlainMail(t, carol, original, "1")), d.encryptPackets(signPlainMail(t, carol, nil, "2")))
	d.expectHistory("1 2")

	stolen := [][]byte{d.encryptPackets(signPlainMail(t, carol, original, "3")), d.encryptPackets(signPlainMail(t, carol, nil, "4"))}
	require.NoError(t, carol.Revoke(packet.KeyCompromised, "", nil))
	d.importCards(vcard.Card{Address: "carol@mail.test", Certificate: certtest.ParseEntity(t, carol)})
	d.receiveMail(stolen...)
	d.expectHistory("1 2")
}

func TestMailWaitsForItsSendersKey(t *testing.T) {
	d := newOfflineDevice(t)
	carol, withoutSubkey := certtest.NewPlainKey(t, "carol@mail.test")
	d.receiveMail(d.encryptPackets(signPlainMail(t, carol, nil, "1")))
	require.NoError(t, carol.AddSigningSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}))
	d.receiveMail(d.encryptPackets(signPlainMail(t, carol, nil, "2")))
	for index, certificate := range []*cert.Certificate{withoutSubkey, certtest.ParseEntity(t, carol)} {
		d.importCards(vcard.Card{Address: "carol@mail.test", Certificate: certificate})
		require.NoError(t, d.syncChat(t.Context()))
		d.expectHistory([]string{"1", "1 2"}[index])
	}
}

func TestCompressedMailIsDecodedAloneAndBlocksNoOther(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	carol, carolCertificate := certtest.NewPlainKey(t, "carol@mail.test")
	compress := func(packets []byte) []byte {
		body := bytes.NewBuffer([]byte{byte(packet.CompressionZIP)})
		writer, _ := flate.NewWriter(body, flate.BestSpeed)
		_, err := writer.Write(packets)
		require.NoError(t, errors.Join(err, writer.Close()))
		return d.encryptPackets(pgppacket.Append(nil, pgppacket.TagCompressedData, body.Bytes()))
	}
	large := strings.Repeat("a", 1<<20)
	unsigned := compress(pgpmime.NewLiteralPacket([]byte("\r\n" + large)))
	mails := [][]byte{unsigned, unsigned, compress(signPlainMail(t, carol, carolCertificate, large)), d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "last"})}
	var batch []fetch.Message
	for _, raw := range mails {
		batch = append(batch, fetch.Message{Raw: raw})
	}
	var runLengths []int
	require.NoError(t, d.Chat.DecodeBatch(batch, func(run []chat.IncomingMail) error {
		runLengths = append(runLengths, len(run))
		return nil
	}))
	d.receiveMail(mails...)
	d.expectHistory(large[:2000] + "… last")
	if file, err := d.ReadAttachment(1, 0); err != nil || string(file.Data) != large || !slices.Equal(runLengths, []int{1, 1, 2}) {
		t.Errorf("the whole text has %d bytes, and the runs have the lengths %v; error %v", len(file.Data), runLengths, err)
	}
	export := filepath.Join(t.TempDir(), "export")
	require.NoError(t, d.Store.Export(t.Context(), export, func(*store.Tx) error { return nil }, func() error { return nil }))
	if info, err := os.Stat(export); err != nil || info.Size() > int64(len(large)/2) {
		t.Errorf("the profile is %+v, error %v", info, err)
	}
}

func TestAmendmentsAndOrderDoNotDependOnArrival(t *testing.T) {
	bob, mallory := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "mallory@relay2.test")
	rapid.Check(t, func(rt *rapid.T) {
		d := seedOfflineDevice(rt, t.TempDir(), bob, mallory)
		defer func() { require.NoError(rt, d.Close()) }()
		start := time.Now().Add(rapid.SampledFrom([]time.Duration{-24 * time.Hour, 0, 24 * time.Hour}).Draw(rt, "clock_offset"))
		var mails [][]byte
		add := func(sender certtest.User, id, text, headerName, target string) {
			message := pgpmime.Message{MessageID: id, Date: start, Text: text, InReplyTo: target, IsReaction: headerName == "" && target != ""}
			message.Headers = map[string]string{"chat-group-id": "abcdefghijk", "vostok-date-milliseconds": fmt.Sprint(len(mails) + 1)}
			if headerName != "" {
				message.Headers[headerName] = "<" + target + ">"
			}
			mails = append(mails, d.buildDated(sender, message))
		}
		for _, text := range []string{"a", "b", "c", "d"} {
			add(bob, text, text, "", "")
		}
		add(bob, "e1", "first", "chat-edit", "a")
		add(bob, "e2", "✏️second", "chat-edit", "a")
		add(bob, "e3", "secret", "chat-edit", "b")
		add(bob, "d1", "", "chat-delete", "b unknown")
		add(mallory, "e4", "forged", "chat-edit", "c")
		add(mallory, "d2", "", "chat-delete", "d")
		add(mallory, "r1", "-", "", "c")
		add(mallory, "r2", "+", "", "c")
		d.receiveMail(rapid.Permutation(mails).Draw(rt, "order")...)
		d.receiveMail(mails...)
		d.expectHistory("second c/+ d")
	})
}

func TestExpiredAndDeletedTextLeavesTheProfile(t *testing.T) {
	bob, directory := certtest.NewUser(t, "bob@relay2.test"), t.TempDir()
	d := seedOfflineDevice(t, directory, bob)
	const secret = "secret-text"
	mails := [][]byte{
		d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "stays"}),
		d.buildChat(bob, bob.Certificate, pgpmime.Message{MessageID: "a", Text: secret}),
		d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: secret, Headers: map[string]string{"chat-edit": "a"}}),
		d.buildChat(bob, bob.Certificate, pgpmime.Message{Headers: map[string]string{"chat-delete": "a"}}),
		d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: secret, Timer: 60, Attachments: []pgpmime.Attachment{{Data: bytes.Repeat([]byte(secret), 1000)}}}),
	}
	for _, raw := range mails {
		d.receiveMail(raw)
	}
	_, err := d.QueueDraft(t.Context(), types.Draft{Contact: bob.Identity.Fingerprint(), Text: secret})
	require.NoError(t, err)
	d.expectHistory("stays " + secret + " " + secret)
	d.Clock.Jump(time.Minute)
	d.expectHistory("stays")
	if next, err := d.Chat.DeleteExpiredMessages(t.Context()); err != nil || !next.IsZero() {
		t.Fatalf("DeleteExpiredMessages = %v, %v", next, err)
	}
	d.receiveMail(mails...)
	d.expectHistory("stays")
	// The profile stays open, as under Run.
	defer func() { require.NoError(t, d.Close()) }()
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
			t.Errorf("%s still holds the text", filepath.Base(path))
		}
	}
}

func TestTimerFollowsChatProgramsAndASiblingsHistory(t *testing.T) {
	d := newOfflineDevice(t)
	carol, certificate := certtest.NewPlainKey(t, "carol@mail.test")
	row := store.Message{Contact: certificate.Fingerprint(), MessageID: "a", Text: "a", SentAt: time.Now().Add(-time.Hour), StoredAt: time.Now(), Details: store.MessageDetails{Timer: 60}}
	require.NoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error { return d.Chat.InsertMessage(tx, &row, nil) }))
	d.receiveMail(d.encryptPackets(signPlainMail(t, carol, certificate, "b")))
	d.expectHistory("a b")
	if timer, err := d.GetTimer(types.Chat{Contact: row.Contact}); err != nil || timer != time.Minute {
		t.Errorf("GetTimer = %v, %v", timer, err)
	}
}

func TestContactStaysEligibleUnderAWrongClockOrAnOldCard(t *testing.T) {
	const decade = 10 * 365 * 24 * time.Hour
	bob, carol, dave := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test"), certtest.NewUser(t, "dave@relay2.test")
	d := newOfflineDevice(t)
	d.importCards(vcard.Card{Certificate: carol.Certificate, Revision: time.Now().Add(-decade)})
	_, err := d.QueueDraft(t.Context(), types.Draft{Contact: carol.Identity.Fingerprint(), Text: "hello"})
	require.NoError(t, err)
	d.Clock.Jump(-decade)
	d.importCards(vcard.Card{Certificate: dave.Certificate})
	arrivedAt := time.Unix(certtest.InitialVersion, 0).Add(time.Hour)
	require.NoError(t, d.receiveBatch(t.Context(), d.user.Address, 1, []fetch.Message{
		{UID: 1, ArrivedAt: arrivedAt, Raw: d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "hello"})},
	}))
	for _, user := range []certtest.User{bob, carol, dave} {
		if seenAt := d.mustGetContact(user).LastSeen; arrivedAt.Sub(seenAt) > timing.MaxContactAge {
			t.Errorf("%s was last seen at %v", user.Address, seenAt)
		}
	}
}

func TestCardNeverReplacesTheUsersName(t *testing.T) {
	bob, d := certtest.NewUser(t, "bob@relay2.test"), newOfflineDevice(t)
	for _, step := range [][3]string{{"", "Bob", "Bob"}, {"", "Robert", "Robert"}, {"Dad", "Bob", "Dad"}} {
		if step[0] != "" {
			require.NoError(t, d.RenameContact(bob.Identity.Fingerprint(), step[0]))
		}
		if d.importCards(vcard.Card{Name: step[1], Certificate: bob.Certificate}); d.mustGetContact(bob).Name != step[2] {
			t.Errorf("after %q the name is %q", step, d.mustGetContact(bob).Name)
		}
	}
}

func TestPagingSearchAndIdempotency(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	for _, text := range []string{"Ä1", "b2", "Ä1", "ä3", "b4", "b5"} {
		_, err := d.QueueDraft(t.Context(), types.Draft{Contact: bob.Identity.Fingerprint(), Text: text, IdempotencyKey: text})
		require.NoError(t, err)
	}
	for expected, query := range map[string]types.MessageQuery{
		"Ä1b2ä3b4b5": {}, "b4b5": {Limit: 2}, "Ä1b2": {Limit: 2, FromOldest: true}, "b2ä3": {Limit: 2, AfterID: 1},
		"Ä1ä3": {Search: "ä"}, "b5": {Search: "B", Limit: 1, SenderOrder: true, Contact: bob.Identity.Fingerprint()},
	} {
		messages, err := d.ListMessages(query)
		actual := ""
		for _, message := range messages {
			actual += message.Text
		}
		if err != nil || actual != expected {
			t.Errorf("%+v gave %q, expected %q; error %v", query, actual, expected, err)
		}
	}
}

func TestDeletedContactReturnsOnlyWithANewMessage(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	old := d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "old"})
	d.receiveMail(old)
	require.NoError(t, d.DeleteContact(bob.Identity.Fingerprint()))
	d.receiveMail(old, d.buildUpdate(bob.Certify(t, certtest.InitialVersion+1, "bob@relay3.test")))
	if _, err := d.FindContact("bob"); !errors.Is(err, contacts.ErrContactNotFound) || !d.mustGetContact(bob).LastSeen.IsZero() {
		t.Errorf("FindContact returned %v, and the contact is %+v", err, d.mustGetContact(bob))
	}
	d.receiveMail(d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "new"}))
	d.expectHistory("new")
	if contact, err := d.FindContact("bob"); err != nil || !slices.Equal(contact.Addresses, []profile.Address{"bob@relay3.test"}) {
		t.Errorf("FindContact = %+v, %v", contact, err)
	}
}
