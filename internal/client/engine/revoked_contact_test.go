package engine

import (
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/testutil"
)

func TestHeldUpdateDoesNotGoToAKeyThatIsRevokedDuringTheHold(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	login := relays.CreateAccount(1)
	entity, _ := certtest.NewPlainKey(t, login.Address)
	alice.importEntity(entity, login.Address)
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{RetireLocator: true})
	require.NoError(t, err)
	require.NoError(t, entity.Revoke(packet.KeyCompromised, "", nil))
	alice.importEntity(entity, login.Address)
	syncDevices(alice)
	var status types.Status
	relays.WaitUntil("the move is served", func() bool {
		relays.Clock().Jump(2 * time.Minute)
		status, err = alice.GetStatus(t.Context())
		require.NoError(t, err)
		return status.State == types.ChangeStateServed
	})
	require.Empty(t, relays.FetchMail(login))
	require.Equal(t, []int{1, 1}, []int{status.Contacts.Reached, status.Contacts.Refused})
}
