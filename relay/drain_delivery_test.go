package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func (n closingNetwork) submitDelivery(id api.DeliveryID) {
	require.NoError(n.t, relaytest.SubmitDelivery(n.t.Context(), n.Network.Network(), n.sender, relaytest.NewMail(n.t, n.sender.Address), id, n.owner.Address))
	n.WaitUntilSettled()
}

// waitForAnswer queries through the sender's relay.
func (n closingNetwork) waitForAnswer(recipient address.Address, id api.DeliveryID, expected api.DeliveryStatus) {
	n.t.Helper()
	n.WaitUntil("the answer for "+id.String()+" is "+string(expected), func() bool {
		queries := []api.DeliveryQuery{{Address: recipient, IsFlagged: true, IDs: []api.DeliveryID{id}}}
		report, err := n.API().QueryDeliveries(n.t.Context(), n.sender, api.DeliveryRequest{Queries: queries})
		if err != nil || report.Answers[0][0].Status != expected {
			n.Clock().Jump(time.Second) // The relay may be in a backoff.
			return false
		}
		return true
	})
}

func TestSenderFindsAForwardAtTheNewAddressUnlessTheListIsHidden(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	for index, expected := range []api.DeliveryStatus{api.DeliveryStored, api.DeliveryAbsent} {
		target, id := n.CreateAccount(1), api.DeliveryID{byte(index + 1)}
		request := api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: uint32(index + 1), StripsIDs: expected == api.DeliveryAbsent}
		_, err := n.API().PutDrain(t.Context(), n.owner, request)
		require.NoError(t, err)
		n.Restart(0)
		n.submitDelivery(id)
		n.WaitUntil("the forwards have arrived", func() bool { return len(n.FetchMail(target)) == index+1 })
		n.waitForAnswer(target.Address, api.DeliveryID{1}, expected)
		n.waitForAnswer(target.Address, id, expected)
	}
}

func TestMinimalRelayKnowsTheDeliveriesOfItsOriginal(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	fetched, unfetched := api.DeliveryID{1}, api.DeliveryID{2}
	n.submitDelivery(fetched)
	require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner)))
	n.submitDelivery(unfetched)
	n.switchToMinimalRelay()
	n.waitForAnswer(n.owner.Address, fetched, api.DeliveryStored)
	n.waitForAnswer(n.owner.Address, unfetched, api.DeliveryStored)
}
