package relaytest

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
)

// NewMail returns a new chat message from an address, encrypted to the key that
// certtest.NewUser derives for that address.
func NewMail(t testing.TB, from address.Address) []byte {
	t.Helper()
	user := certtest.NewUser(t, from)
	message, err := pgpmime.Encrypt(user.Identity, user.Certificate, []*cert.Certificate{user.Certificate},
		pgpmime.Message{From: from, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Text: "test"})
	if err != nil {
		t.Fatal(err)
	}
	return message
}

// Announcer builds the parts of one announcement. All keys are those that
// certtest.NewUser derives from the addresses.
type Announcer struct {
	t          testing.TB
	owner      certtest.User
	sessionKey keyupdate.SessionKey
}

// NewAnnouncer returns a builder for an announcement on the relay of owner.
func NewAnnouncer(t testing.TB, owner address.Address) *Announcer {
	announcer := &Announcer{t: t, owner: certtest.NewUser(t, owner)}
	_, _ = rand.Read(announcer.sessionKey[:]) // crypto/rand.Read never fails.
	return announcer
}

// BuildContent returns the payloads for a relay list of the given version.
func (a *Announcer) BuildContent(version uint32) api.Content {
	a.t.Helper()
	certificate := a.owner.Certify(a.t, version, a.owner.Address)
	payloads, err := keyupdate.BuildPayloads(a.sessionKey, certificate, address.UpdateSender(a.owner.Address.Domain()), rand.Reader)
	if err != nil {
		a.t.Fatal(err)
	}
	return api.Content{Version: version, Payloads: api.Payloads(payloads)}
}

// BuildRecipients returns the chunks for one contact per address.
func (a *Announcer) BuildRecipients(addresses ...address.Address) (recipients api.Recipients) {
	a.t.Helper()
	for group := range slices.Chunk(addresses, keyupdate.ChunkSize) {
		var contacts []keyupdate.Contact
		for _, recipient := range group {
			certificate := certtest.NewUser(a.t, recipient).Certificate
			contacts = append(contacts, keyupdate.Contact{
				Fingerprint: certificate.Fingerprint(), Certificate: certificate.Bytes(), Addresses: []address.Address{recipient},
			})
		}
		built, _, err := keyupdate.BuildChunks(a.sessionKey, contacts, time.Now(), rand.Reader)
		if err != nil {
			a.t.Fatal(err)
		}
		chunk := api.Chunk{SEIPDVersion: built[0].SEIPDVersion}
		for _, recipient := range built[0].Recipients {
			chunk.Recipients = append(chunk.Recipients, api.Recipient{Address: recipient.Address, KeyPacket: recipient.KeyPacket})
		}
		recipients.Chunks = append(recipients.Chunks, chunk)
	}
	return recipients
}

// BuildUpload returns an announcement with a receipt to its owner, and with a
// deadline of 20 minutes.
func (a *Announcer) BuildUpload(version uint32, hold time.Duration, addresses ...address.Address) api.Announcement {
	a.t.Helper()
	upload := api.Announcement{
		Content: a.BuildContent(version), Recipients: a.BuildRecipients(addresses...),
		ReleaseAfter: api.Duration(hold), ReleaseDeadline: api.Duration(20 * time.Minute),
	}
	upload.Content.Receipt = &api.Receipt{
		To: []address.Address{a.owner.Address}, KeyPacket: a.BuildRecipients(a.owner.Address).Chunks[0].Recipients[0].KeyPacket,
	}
	return upload
}
