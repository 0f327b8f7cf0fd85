package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
	"example.org/vostok/relay/relaytest"
)

func TestShortOutageAtTheRetirementVoidsNoForward(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover, target := relays.CreateAccount(0), relays.CreateAccount(1)
	require.NoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), mover.Address))
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	relays.Clock().Jump(30*day - timing.OutageThreshold/2)
	relays.Stop(1)
	sender := relays.CreateAccount(0)
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), target.Address))
	relays.WaitUntil("the target is down", func() bool {
		destinations := relays.GetStatus(0).Destinations
		return len(destinations) == 1 && !destinations[0].FailingSince.IsZero()
	})
	relays.Clock().Jump(timing.OutageThreshold / 2)
	relays.WaitUntil("the address is retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 1 })
	status, err := relays.Server(0).GetFullStatus(t.Context())
	if err != nil || status.Census.UnfetchedMessages != 0 {
		t.Errorf("the census is %+v with error %v, expected no unfetched message", status.Census, err)
	}
}
