package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestRepeatedStopReactivatesAnAddressThatARevivedDrainHasRetired(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, sender := relays.CreateAccount(0), relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{sender.Address}, Version: 2})
	require.NoError(t, err)
	restore := backUpRelay(t, relays)
	require.NoError(t, relays.API().DeleteDrain(t.Context(), owner, 3))
	restore()
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("the address is retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 1 })

	for _, version := range []uint32{1, 2} {
		if err := relays.API().DeleteDrain(t.Context(), owner, version); !api.HasCode(err, api.CodeRetired) {
			t.Fatalf("DeleteDrain with version %d returned %v, expected retired", version, err)
		}
	}
	require.NoError(t, relays.API().DeleteDrain(t.Context(), owner, 3))
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), owner.Address))
	relays.WaitUntil("the mailbox has the message", func() bool { return len(relays.FetchMail(owner)) == 1 })
	if status := relays.GetStatus(0); status.RetiredAddresses != 0 || status.Drains != 0 {
		t.Errorf("the relay has %d retired addresses and %d drains, expected 0 and 0", status.RetiredAddresses, status.Drains)
	}
}
