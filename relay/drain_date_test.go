package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestDeviceShowsNoDrainPastTheClosingDate(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), client.Options{Network: relays.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, device.Close()) }()
	_, err = device.Move(t.Context(), relays.Domain(1), client.MoveOptions{})
	require.NoError(t, err)
	result, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(3 * day)})
	require.NoError(t, err)
	status, err := device.GetStatus(t.Context())
	if err != nil || len(status.Drains) != 1 || !status.Drains[0].EndsAt.Equal(result.Notice.Date) {
		t.Errorf("the drains are %+v, with the error %v; expected one that ends at %v", status.Drains, err, result.Notice.Date)
	}
}
