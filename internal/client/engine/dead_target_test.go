package engine

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/relay/relaytest"
)

func TestCandidateOnADeadRelayReplacesNoAddress(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	laptop := createTestDevice(t, relays, 0)
	phone, replaced := laptop.linkSibling(), laptop.getFirstLogin().Address
	// The laptop offers its candidate, and saves nothing.
	a, err := laptop.Records.ReadAccount()
	require.NoError(t, err)
	previous, added := a.State.Clone(), []api.Credentials{relays.CreateAccount(1)}
	require.NoError(t, a.State.AddChange(account.Change{ID: "auto-1", Time: account.NewTimestamp(relays.Clock().Now()), Added: added, Removed: []profile.Address{replaced}}))
	_, err = laptop.Records.AgreeOnReplacement(t.Context(), previous, a, replaced, func(context.Context, *account.State, ...profile.Address) error { return nil })
	require.NoError(t, err)
	relays.Stop(1)

	_, err = phone.Moves.SaveReplacement(t.Context(), replaced, relays.Domain(2))
	require.ErrorContains(t, err, "another device has chosen")
	phone.requireDomains(relays.Domain(0))
	relays.Clock().Jump(time.Hour)
	saved, err := phone.Moves.SaveReplacement(t.Context(), replaced, relays.Domain(2))
	require.NoError(t, err)
	require.NoError(t, saved.Announce(t.Context()))
	phone.requireDomains(relays.Domain(2))
}

func TestMoveToALoginLinkChecksItsPasswordOnTheCurrentRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	device, other := createTestDevice(t, relays, 0), relays.CreateAccount(0)
	_, err := device.Move(t.Context(), "dclogin:"+device.getFirstLogin().Address.String()+"?v=1&p=wrong-password", types.MoveOptions{})
	require.Error(t, err)
	for range 2 {
		result, err := device.Move(t.Context(), "dclogin:"+other.Address.String()+"?v=1&p="+other.Password, types.MoveOptions{})
		require.NoError(t, err)
		require.Equal(t, []profile.Address{other.Address}, result.Addresses)
	}
}
