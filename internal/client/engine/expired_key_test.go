package engine

import (
	"bytes"
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
)

func (d *testDevice) importEntity(entity *openpgp.Entity, owner address.Address) {
	d.t.Helper()
	card := vcard.Format(vcard.Card{Address: owner, Certificate: certtest.ParseEntity(d.t, entity), Revision: d.Clock.Now()})
	_, err := d.ImportContacts(bytes.NewReader(card))
	require.NoError(d.t, err)
}

// countMailAfterKeyRenewal sends a group message while a member's encryption subkey has expired, and returns the
// number of mails that the member has once the sending device, or with isRenewedOnSibling its sibling, has a new subkey.
func countMailAfterKeyRenewal(t *testing.T, isRenewedOnSibling bool) int {
	relays, alice, bob := startChat(t, 2)
	phone, member := alice.linkSibling(), relays.CreateAccount(1)
	entity, certificate := certtest.NewPlainKey(t, member.Address)
	subkey, lifetimeSeconds := entity.Subkeys[0], uint32(60)
	subkey.Bindings[0].Packet.KeyLifetimeSecs = &lifetimeSeconds
	require.NoError(t, subkey.Bindings[0].Packet.SignKey(subkey.PublicKey, entity.PrivateKey, nil))
	alice.importEntity(entity, member.Address)
	group, err := alice.CreateGroup("Hiking", bob.Fingerprint(), certificate.Fingerprint())
	require.NoError(t, err)
	_, err = alice.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "1"})
	require.NoError(t, err)
	bob.syncAndExpectInbox("1")
	syncInTurn(phone)

	device := alice
	if isRenewedOnSibling {
		device = phone
	}
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))
	device.importEntity(entity, member.Address)
	syncInTurn(device, device)
	relays.WaitUntilSettled()
	return len(relays.FetchMail(member))
}

func TestGroupMessageIsSentOnceAnExpiredKeyIsRenewed(t *testing.T) {
	if count := countMailAfterKeyRenewal(t, false); count != 1 {
		t.Errorf("the member has %d mails, expected 1", count)
	}
}

func TestSiblingSendsAGroupMessageOnceAnExpiredKeyIsRenewed(t *testing.T) {
	count := countMailAfterKeyRenewal(t, true)
	if count != 1 {
		t.Errorf("the member has %d mails, expected 1", count)
	}
}
