package engine

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"math/big"
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
)

func TestInvalidKeyOfOneMemberBlocksNoOther(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	address := relays.CreateAccount(0).Address
	entity, _ := certtest.NewPlainKey(t, address)
	subkey := &entity.Subkeys[0]
	subkey.PublicKey = packet.NewRSAPublicKey(subkey.PublicKey.CreationTime, &rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(1), 3071), E: 65537})
	subkey.PublicKey.IsSubkey = true
	require.NoError(t, subkey.Bindings[0].Packet.SignKey(subkey.PublicKey, entity.PrivateKey, &packet.Config{Rand: rand.Reader}))
	invalid := certtest.ParseEntity(t, entity)
	_, err := alice.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Address: address, Certificate: invalid})))
	require.NoError(t, err)
	group, err := alice.CreateGroup("Hiking", bob.Fingerprint(), invalid.Fingerprint())
	require.NoError(t, err)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "1"})
	bob.syncAndExpectInbox("1")
}
