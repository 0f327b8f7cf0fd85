package engine

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/testutil"
)

// canDecryptSessionKey reports whether key decrypts the first key packet of the PGP/MIME message raw.
func canDecryptSessionKey(t *testing.T, raw []byte, key *packet.PrivateKey) bool {
	t.Helper()
	block, err := armor.Decode(bytes.NewReader(raw))
	require.NoError(t, err)
	first, err := packet.Read(block.Body)
	require.NoError(t, err)
	keyPacket, isKeyPacket := first.(*packet.EncryptedKey)
	require.True(t, isKeyPacket, "the first packet is a %T, expected a key packet", first)
	return keyPacket.Decrypt(key, nil) == nil
}

func TestHeldUpdateIsEncryptedAgainWhenItsSubkeyIsReplaced(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	login := relays.CreateAccount(1)
	entity, _ := certtest.NewPlainKey(t, login.Address)
	revokedKey := entity.Subkeys[0].PrivateKey
	alice.importEntity(entity, login.Address)
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{RetireLocator: true})
	require.NoError(t, err)
	require.NoError(t, entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil))
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))
	alice.importEntity(entity, login.Address)
	syncDevices(alice)
	require.Empty(t, relays.FetchMail(login), "the hold has ended before the import")
	relays.WaitUntil("the move is served", func() bool {
		relays.Clock().Jump(2 * time.Minute)
		status, err := alice.GetStatus(t.Context())
		require.NoError(t, err)
		return status.State == types.ChangeStateServed
	})
	updates := relays.FetchMail(login)
	require.Len(t, updates, 1)
	require.False(t, canDecryptSessionKey(t, updates[0], revokedKey))
	require.True(t, canDecryptSessionKey(t, updates[0], entity.Subkeys[1].PrivateKey))

	require.NoError(t, entity.Subkeys[1].Revoke(packet.KeyCompromised, "", nil))
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))
	alice.importEntity(entity, login.Address)
	syncDevices(alice)
	relays.Clock().Jump(time.Hour)
	syncDevices(alice)
	relays.WaitUntilSettled()
	require.Len(t, relays.FetchMail(login), 1, "a revocation after the delivery has repeated the update")
}

// A device that stops between the skip and the next upload would leave the contact without an update.
func TestSiblingSkipsNoContactForARevocationThatPrecedesTheMove(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	login := relays.CreateAccount(1)
	entity, _ := certtest.NewPlainKey(t, login.Address)
	require.NoError(t, entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil))
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))
	alice.importEntity(entity, login.Address)
	sibling := alice.linkSibling()
	syncDevices(sibling, alice)
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{})
	require.NoError(t, err)

	var listCount, uploadCount atomic.Int32
	options := sibling.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathUploads && request.Method == http.MethodPut {
				uploadCount.Add(1)
			} else if request.URL.Path == api.PathUploads {
				listCount.Add(1)
			}
			return next.RoundTrip(request)
		})
	}
	observed := (&testDevice{t: t, relays: relays, directory: sibling.directory}).adoptClient(Open(sibling.directory, options))
	syncDevices(observed, observed)
	require.Positive(t, listCount.Load())
	require.Zero(t, uploadCount.Load())
}
