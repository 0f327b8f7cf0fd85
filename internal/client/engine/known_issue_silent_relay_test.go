package engine

import (
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// The holders return after the import, and the device makes no further request before the release.
func TestKnownIssueSilentHolderKeepsThePacketOfARevokedSubkey(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	login := relays.CreateAccount(1)
	entity, _ := certtest.NewPlainKey(t, login.Address)
	revokedKey := entity.Subkeys[0].PrivateKey
	alice.importEntity(entity, login.Address)
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{RetireLocator: true})
	require.NoError(t, err)
	relays.Stop(0)
	relays.Stop(2)
	require.NoError(t, entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil))
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))
	alice.importEntity(entity, login.Address)
	require.Error(t, alice.Sync(t.Context()))
	relays.Restart(0)
	relays.Restart(2)
	var updates [][]byte
	relays.WaitUntil("the contact has the update", func() bool {
		relays.Clock().Jump(2 * time.Minute)
		updates = relays.FetchMail(login)
		return len(updates) > 0
	})
	knownissue.ExpectFailure(t, !canDecryptSessionKey(t, updates[0], revokedKey), "the revoked subkey decrypts the update")
}

// The device cannot tell the new identity from that of a later owner of the domain.
func TestKnownIssueReinstalledRelayThatIsSilentAtTheMoveGetsNoLogin(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{})
	mover := createWithChosenPassword(t, relays)
	former := mover.getFirstLogin()
	syncDevices(mover)
	relays.Stop(1)
	restartWithOtherOwner(t, relays)
	relays.FetchMail(former) // It creates the account again.
	relays.Stop(1)
	_, err := mover.Move(t.Context(), relays.Domain(0), types.MoveOptions{NoForward: true})
	require.NoError(t, err)
	relays.Restart(1)
	relays.Clock().Jump(slowRelayInterval)
	err = mover.VerifyLogin(t.Context(), former)
	knownissue.ExpectFailure(t, err == nil, "the login to the former mailbox is withheld: %v", err)
}
