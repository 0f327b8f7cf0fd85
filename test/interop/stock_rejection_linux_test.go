package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testnet/stock"
)

// linkSibling returns a further device of u.
func (u vostokUser) linkSibling() vostokUser {
	linkPath := filepath.Join(u.t.TempDir(), "link")
	require.NoError(u.t, u.ExportDevice(u.t.Context(), linkPath))
	link, err := os.ReadFile(linkPath)
	require.NoError(u.t, err)
	u.directory = filepath.Join(u.t.TempDir(), "sibling")
	u.Client, err = client.ImportDevice(u.t.Context(), u.directory, bytes.NewReader(link), "", client.Options{Network: u.relays.Network()})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { require.NoError(u.t, u.Close()) })
	return u
}

// expireSubkey returns the card of entity with an encryption subkey that has expired.
func expireSubkey(t *testing.T, entity *openpgp.Entity, owner address.Address) []byte {
	subkey, lifetimeSeconds := entity.Subkeys[0], uint32(60)
	subkey.Bindings[0].Packet.KeyLifetimeSecs = &lifetimeSeconds
	require.NoError(t, subkey.Bindings[0].Packet.SignKey(subkey.PublicKey, entity.PrivateKey, nil))
	return vcard.Format(vcard.Card{Address: owner, Certificate: certtest.ParseEntity(t, entity)})
}

// Without queries, the sibling learns only from its copy whom the message was not submitted to.
func TestSiblingOnAStockRelayAssumesNoDeliveryToAnOmittedMember(t *testing.T) {
	t.Parallel()
	n := startMixedNetworkWith(t, stock.Options{IsUnfiltered: true})
	alice := newVostokUserOn(t, n.Network, stockDomain, "Alice")
	reached := alice.importStockContacts(1)[0]
	entity, _ := certtest.NewPlainKey(t, "expired@"+stockDomain)
	omitted := []client.Fingerprint{
		alice.importCard(newOfflineContact(t, "deferred@"+stockDomain).card),
		alice.importCard(newOfflineContact(t, "deleted@"+stockDomain).card),
		alice.importCard(expireSubkey(t, entity, "expired@"+stockDomain)),
	}
	sibling := alice.linkSibling()
	group, err := alice.CreateGroup("Hiking", append(omitted, reached.Certificate.Fingerprint())...)
	require.NoError(t, err)
	_, _ = alice.SendDraft(t.Context(), client.Draft{Group: group.ID, Text: "1"}) // It may report the deferral.
	n.waitUntilAllSettled()

	for _, delay := range []time.Duration{0, 2 * ledger.ReportDelay} {
		n.Clock().Jump(delay)
		_ = sibling.Sync(t.Context()) // It reports the deferral.
	}
	var pending []client.Fingerprint
	for _, contact := range sibling.getStatus().Pending {
		pending = append(pending, contact.Fingerprint)
	}
	if slices.Sort(pending); !slices.Equal(pending, slices.Sorted(slices.Values(omitted))) {
		t.Errorf("the pending contacts are %v, expected %v", pending, omitted)
	}
	n.waitUntilAllSettled()
	if count := len(n.waitForStockMail(reached.Address, 1)); count != 1 {
		t.Errorf("the other member has %d mails, expected 1", count)
	}
}

// The siblings must learn of a change, such as a removal from a group, that all recipients get late.
func TestCopyIsSentAlthoughAllOtherRecipientsAreDeferred(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUserOn(t, n.Network, stockDomain, "Alice")
	contact := alice.importCard(newOfflineContact(t, "deferred@"+stockDomain).card)
	sibling := alice.linkSibling()
	_, _ = alice.Send(t.Context(), contact, "1") // It may report the deferral.
	n.waitUntilAllSettled()
	_ = sibling.Sync(t.Context()) // It reports the deferral.
	if messages, err := sibling.ListMessages(client.MessageQuery{}); err != nil || len(messages) != 1 {
		t.Errorf("the sibling has the messages %+v (error %v), expected 1", messages, err)
	}
}

func TestChangeIsServedIfAStockRelayRefusesEveryContact(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUserOn(t, n.Network, stockDomain, "Alice")
	alice.importCard(newOfflineContact(t, "deleted@"+stockDomain).card)
	_, err := alice.AddAddress(t.Context(), stockDomain)
	require.NoError(t, err)
	n.Clock().Jump(13 * time.Minute)
	require.NoError(t, alice.Sync(t.Context()))
	if status := alice.getStatus(); status.State != client.ChangeStateServed || status.Contacts.Refused != 1 {
		t.Errorf("the status is %+v, expected a served change with 1 refused contact", status)
	}
}
