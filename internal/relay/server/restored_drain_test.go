package server_test

import (
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestRestoredDrainRetiresNoAddressUntilItIsRequestedAgain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	returner, mover, laterMover, target := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(1)
	requestDrain := func(owner api.Credentials) api.DrainStatus {
		status, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
		requireNoError(t, err)
		return status
	}
	waitForRetirement := func(owner api.Credentials) {
		relays.WaitUntil(owner.Address.String()+" is retired", func() bool {
			_, err := relays.API().GetDrain(t.Context(), owner)
			return api.HasCode(err, api.CodeRetired)
		})
	}
	requestDrain(returner)
	requestDrain(mover)
	restore := backUpRelay(t, relays)
	requireNoError(t, relays.API().DeleteDrain(t.Context(), returner, 2))
	restore()
	requestDrain(laterMover)
	relays.Clock().Jump(31 * day)
	waitForRetirement(laterMover) // Its timer is the last.

	for _, owner := range []api.Credentials{returner, mover} {
		if status, err := relays.API().GetDrain(t.Context(), owner); err != nil || status.EndsIn == 0 {
			t.Fatalf("GetDrain(%s) = %+v, %v, expected a drain that has not ended", owner.Address, status, err)
		}
	}
	requireNoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), returner.Address))
	relays.WaitUntil("the mailbox has the message", func() bool { return len(relays.FetchMail(returner)) == 1 })

	if status := requestDrain(mover); status.EndsIn != 0 {
		t.Errorf("EndsIn = %v after the repeated request, expected 0", status.EndsIn)
	}
	waitForRetirement(mover)
	requireNoError(t, relays.API().DeleteDrain(t.Context(), returner, 2))
}
