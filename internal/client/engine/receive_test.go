package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
)

const offlineDevicePassword = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"

// offlineDevice is a Client without relays, to which tests hand mail directly.
type offlineDevice struct {
	*Client
	t       testingT
	user    certtest.User
	lastUID uint32
	events  []types.Event
}

func seedOfflineDevice(t testingT, directory string, contacts ...certtest.User) *offlineDevice {
	t.Helper()
	d := &offlineDevice{t: t, user: certtest.NewUser(t, "owner@relay1.test")}
	content := SeedProfile{
		Identity:    d.user.Identity,
		Credentials: []api.Credentials{{Address: d.user.Address, Password: offlineDevicePassword}},
		Version:     certtest.InitialVersion,
	}
	for _, contact := range contacts {
		content.Contacts = append(content.Contacts, SeedContact{
			Certificate: contact.Certificate.Bytes(), Fingerprint: contact.Certificate.Fingerprint(), List: contact.Certificate.RelayList(),
			Name: contact.Address.Local(), LastSeen: time.Unix(certtest.InitialVersion, 0),
		})
	}
	var err error
	d.Client, err = Seed(directory, content, types.Options{OnEvent: func(event types.Event) { d.events = append(d.events, event) }})
	require.NoError(t, err)
	return d
}

func newOfflineDevice(t testing.TB, contacts ...certtest.User) *offlineDevice {
	t.Helper()
	d := seedOfflineDevice(t, t.TempDir(), contacts...)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

func (d *offlineDevice) receiveMail(mails ...[]byte) {
	d.t.Helper()
	var batch []fetch.Message
	for _, raw := range mails {
		d.lastUID++
		batch = append(batch, fetch.Message{UID: d.lastUID, Raw: raw})
	}
	require.NoError(d.t, d.receiveBatch(context.Background(), d.user.Address, 1, batch))
}

func (d *offlineDevice) buildChat(sender certtest.User, certificate *cert.Certificate, message pgpmime.Message) []byte {
	d.t.Helper()
	message.From, message.To, message.Date = sender.Address, []profile.Address{d.user.Address}, time.Now()
	if message.MessageID == "" {
		message.MessageID = pgpmime.NewMessageID()
	}
	raw, err := pgpmime.Encrypt(sender.Identity, certificate, []*cert.Certificate{d.user.Certificate}, message)
	require.NoError(d.t, err)
	return raw
}

func (d *offlineDevice) buildUpdate(certificate *cert.Certificate) []byte {
	d.t.Helper()
	const from = "keyupdate@relay.test"
	sessionKey, err := keyupdate.NewSessionKey(rand.Reader)
	require.NoError(d.t, err)
	payloads, err := keyupdate.BuildPayloads(sessionKey, certificate, from, rand.Reader)
	require.NoError(d.t, err)
	recipient := keyupdate.Contact{Certificate: d.user.Certificate.Bytes(), Addresses: []profile.Address{d.user.Address}}
	chunks, _, err := keyupdate.BuildChunks(sessionKey, []keyupdate.Contact{recipient}, time.Now(), rand.Reader)
	require.NoError(d.t, err)
	return keyupdate.Assemble(from, pgpmime.NewMessageID(), time.Now(), [][]byte{chunks[0].Recipients[0].KeyPacket}, payloads.V2)
}

func (d *offlineDevice) importCards(cards ...vcard.Card) types.ImportResult {
	d.t.Helper()
	var file []byte
	for _, card := range cards {
		if card.Address == "" {
			card.Address = card.Certificate.RelayList().Addresses[0]
		}
		file = append(file, vcard.Format(card)...)
	}
	result, err := d.ImportContacts(bytes.NewReader(file))
	require.NoError(d.t, err)
	return result
}

func (d *offlineDevice) mustGetContact(user certtest.User) types.Contact {
	d.t.Helper()
	contact, err := d.GetContact(user.Identity.Fingerprint())
	require.NoError(d.t, err)
	return contact
}

func (d *offlineDevice) joinTexts() string {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{})
	require.NoError(d.t, err)
	var texts []string
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	return strings.Join(texts, ",")
}

func TestStoredRelayListNeverRegresses(t *testing.T) {
	parent := t.TempDir()
	peer, gossiper := certtest.NewUser(t, "peer@relay.test"), certtest.NewUser(t, "gossiper@relay.test")
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		d := seedOfflineDevice(t, directory)
		defer func() { require.NoError(t, d.Close()) }()

		var expected cert.RelayList
		isContact := false
		for step := range rapid.IntRange(1, 8).Draw(t, "step_count") {
			version := certtest.InitialVersion + rapid.Uint32Range(0, 4).Draw(t, "version")
			certificate := peer.Certify(t, version, profile.Address(fmt.Sprintf("peer%d@relay.test", step)))
			switch rapid.SampledFrom([]types.CertificateSource{types.SourceUpdate, types.SourceChat, types.SourceGossip, types.SourceVCard}).Draw(t, "source") {
			case types.SourceUpdate:
				d.receiveMail(d.buildUpdate(certificate))
			case types.SourceGossip:
				gossip := []pgpmime.Gossip{{Address: peer.Address, Certificate: certificate}}
				d.receiveMail(d.buildChat(gossiper, gossiper.Certificate, pgpmime.Message{Text: "gossip", Gossip: gossip}))
			case types.SourceChat:
				d.receiveMail(d.buildChat(peer, certificate, pgpmime.Message{Text: "chat"}))
				isContact = true
			case types.SourceVCard:
				d.importCards(vcard.Card{Certificate: certificate})
				isContact = true
			}
			if version > expected.Version {
				expected = certificate.RelayList()
			}
			contact, err := d.GetContact(peer.Identity.Fingerprint())
			if isContact == errors.Is(err, contacts.ErrContactNotFound) {
				t.Fatalf("is contact: %t, but GetContact returned %v", isContact, err)
			}
			if isContact && !expected.Equal(cert.RelayList{Addresses: contact.Addresses, Version: contact.Version}) {
				t.Fatalf("contact = %+v, expected list %+v", contact, expected)
			}
		}
	})
}

func TestUpdateChangesOnlyTheRelayList(t *testing.T) {
	peer := certtest.NewUser(t, "peer@old.test")
	d := newOfflineDevice(t, peer)
	before := d.mustGetContact(peer)
	update := d.buildUpdate(peer.Certify(t, before.Version+1, "peer@new.test"))
	d.receiveMail(update, update)

	after := d.mustGetContact(peer)
	if !slices.Equal(after.Addresses, []profile.Address{"peer@new.test"}) || !after.LastSeen.Equal(before.LastSeen) || d.joinTexts() != "" {
		t.Errorf("contact = %+v, messages = %q", after, d.joinTexts())
	}
	if len(d.events) != 5 {
		t.Fatalf("%d events, expected 2 downloads, 2 fetches and 1 update", len(d.events))
	}
	if event, _ := d.events[3].(types.ContactUpdated); event.Source != types.SourceUpdate || event.PreviousVersion != before.Version {
		t.Errorf("event = %+v", d.events[3])
	}
}

func TestMessageIsStoredOncePerSender(t *testing.T) {
	first, second := certtest.NewUser(t, "first@relay.test"), certtest.NewUser(t, "second@relay.test")
	d := newOfflineDevice(t)
	original := d.buildChat(first, first.Certificate, pgpmime.Message{MessageID: "same@localhost", Text: "first"})
	d.receiveMail(d.buildChat(second, second.Certificate, pgpmime.Message{MessageID: "same@localhost", Text: "second"}), original, original)
	lastSeen := d.mustGetContact(first).LastSeen

	d.Clock.Jump(time.Hour)
	for uidValidity := range uint32(2) {
		require.NoError(t, d.receiveBatch(t.Context(), d.user.Address, uidValidity+1, []fetch.Message{{UID: 2, Raw: original}}))
	}
	if texts := d.joinTexts(); texts != "second,first" || !d.mustGetContact(first).LastSeen.Equal(lastSeen) {
		t.Errorf("messages = %q, contact = %+v", texts, d.mustGetContact(first))
	}
}

func TestBlockingDiscardsMessagesButMergesRelayList(t *testing.T) {
	peer := certtest.NewUser(t, "peer@old.test")
	d := newOfflineDevice(t, peer)
	fingerprint := peer.Identity.Fingerprint()
	require.NoError(t, d.Block(fingerprint))
	moved := peer.Certify(t, certtest.InitialVersion+1, "peer@new.test")
	d.receiveMail(d.buildChat(peer, moved, pgpmime.Message{Text: "blocked"}))
	if _, err := d.QueueDraft(t.Context(), types.Draft{Contact: fingerprint, Text: "reply"}); !errors.Is(err, chat.ErrContactBlocked) {
		t.Errorf("QueueDraft returned %v", err)
	}
	require.NoError(t, d.Unblock(fingerprint))
	d.receiveMail(d.buildChat(peer, peer.Certificate, pgpmime.Message{Text: "unblocked"}))
	if contact := d.mustGetContact(peer); d.joinTexts() != "unblocked" || contact.Addresses[0] != "peer@new.test" {
		t.Errorf("messages = %q, contact = %+v", d.joinTexts(), contact)
	}
}

func FuzzMalformedMailBlocksNoOther(f *testing.F) {
	peer := certtest.NewUser(f, "peer@relay.test")
	d := newOfflineDevice(f, peer)
	mail := d.buildChat(peer, peer.Certificate, pgpmime.Message{Text: "seed"})
	for _, seed := range [][]byte{{}, []byte("Subject: cleartext\r\n\r\ntext"), mail[:len(mail)/2], d.buildUpdate(peer.Certificate)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		d.t, d.events = t, nil
		d.receiveMail(raw, d.buildChat(peer, peer.Certificate, pgpmime.Message{Text: "valid"}))
		if event, _ := d.events[len(d.events)-1].(types.MessageStored); event.Message.Text != "valid" {
			t.Errorf("last event = %+v", d.events[len(d.events)-1])
		}
	})
}

func TestContactSyncIsAcceptedOnlyFromOwnKey(t *testing.T) {
	stranger := certtest.NewUser(t, "stranger@relay.test")
	peer := certtest.NewUser(t, "peer@relay.test")
	d := newOfflineDevice(t, peer)
	encoded, err := json.Marshal([]outgoing.SyncedContact{{Certificate: peer.Certificate.Bytes(), Blocked: true, BlockRevision: 1}})
	require.NoError(t, err)
	d.receiveMail(d.buildContactSync(stranger, encoded))
	if d.mustGetContact(peer).Blocked {
		t.Error("a stranger blocked a contact")
	}
	d.receiveMail(d.buildContactSync(d.user, encoded))
	if !d.mustGetContact(peer).Blocked {
		t.Error("the user's own block was ignored")
	}
}

func (d *offlineDevice) buildContactSync(sender certtest.User, encoded []byte) []byte {
	return d.buildChat(sender, sender.Certificate, pgpmime.Message{
		Headers:     map[string]string{chat.HeaderContactSync: outgoing.ContactSyncFormat},
		Attachments: []pgpmime.Attachment{{FileName: "contacts.json", Data: encoded}},
	})
}

func FuzzContactSync(f *testing.F) {
	peer := certtest.NewUser(f, "peer@relay.test")
	d := newOfflineDevice(f, peer)
	encoded, err := json.Marshal([]outgoing.SyncedContact{{Certificate: peer.Certify(f, certtest.InitialVersion-1, "old@relay.test").Bytes(), Address: "x@relay.test"}})
	require.NoError(f, err)
	for _, seed := range [][]byte{encoded, []byte("[{}]"), []byte("{")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d.t, d.events = t, nil
		d.receiveMail(d.buildContactSync(d.user, encoded))
		if contact := d.mustGetContact(peer); !slices.Equal(contact.Addresses, []profile.Address{peer.Address}) {
			t.Errorf("contact = %+v", contact)
		}
	})
}

// testingT is the part of testing.TB and rapid.T that an offlineDevice uses.
type testingT interface {
	certtest.Failer
	require.TestingT
}
