package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

func TestContactWhomASiblingsHiddenMoveHasReachedGetsLaterMoves(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, bob := startChat(t, 4)
	sibling, stranger := alice.linkSibling(), createTestDevice(t, relays, 1)
	stranger.importDevice(alice)
	syncDevices(sibling, alice)
	_, err := sibling.Move(t.Context(), relays.Domain(2), types.MoveOptions{RetireLocator: true, Now: true})
	require.NoError(t, err)
	relays.WaitUntil("the update is delivered", func() bool {
		relays.Clock().Jump(time.Minute)
		status, err := sibling.GetStatus(t.Context())
		return err == nil && status.State == types.ChangeStateServed
	})
	stranger.sendText(alice, "after the move", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	// So it is on a device that reads Bob's first message after the move of a sibling on 013c8072.
	require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		contact, err := contacts.RequireContact(tx, bob.Fingerprint())
		require.NoError(t, err)
		contact.ClearLastSeen()
		return tx.PutContact(contact)
	}))
	syncDevices(alice)
	for device, expected := range map[*testDevice]bool{bob: true, stranger: false} {
		mayLearn, err := profile.Read(alice.Profile, func(tx *store.Tx) (bool, error) {
			contact, err := contacts.RequireContact(tx, device.Fingerprint())
			require.NoError(t, err)
			policy, err := contacts.LoadAddressPolicy(tx)
			return policy.MayLearnAddress(contact), err
		})
		require.NoError(t, err)
		require.Equal(t, expected, mayLearn)
	}
}
