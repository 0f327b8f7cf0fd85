package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/relay/relaytest"
)

func TestAddedAddressGetsTheIDsOfTheSameDay(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	id := bob.acknowledgeID(1)
	_, err := bob.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	syncDevices(bob)
	require.Equal(t, relays.Domain(2), bob.getFirstLogin().Address.Domain())
	bob.expectFetchedID(id, true)
}

func TestIDsThatAreFetchedDuringADrainReachTheNewAddress(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	former, id := bob.getFirstLogin(), api.DeliveryID{1}
	bob.moveTo(2)
	syncDevices(bob)
	_, err := relays.API().PutFetchedIDs(t.Context(), former, []api.FetchedWeek{{Age: 1, IDs: []api.DeliveryID{id}}})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(former, relaytest.NewMail(t, former.Address), former.Address))
	syncDevices(bob)
	bob.expectFetchedID(id, true)
}

func TestBlockDoesNotFailAMessageWhoseSubmissionWasNotRecorded(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	relays.WaitUntilSettled()
	// This is the profile after a crash that follows the relay's reply.
	require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		delivery := store.Delivery{DeliveryKey: store.DeliveryKey{Message: sent.ID, Contact: bob.Fingerprint()}, Delivery: ledger.Delivery{IsNew: true}}
		return errors.Join(tx.PutDelivery(delivery), tx.SetSubmissionResult(store.Message{ID: sent.ID, State: types.MessageStateQueued}))
	}))
	require.NoError(t, alice.Block(bob.Fingerprint()))
	syncDevices(alice)
	require.Equal(t, types.MessageStateSubmitted, alice.syncUntilDelivery(types.DeliveryDelivered).State)
}
