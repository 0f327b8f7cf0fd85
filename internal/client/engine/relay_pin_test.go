package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/relay/relaytest"
)

func TestMoveIsTheFirstContactWithAReinstalledRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{})
	mover := createWithChosenPassword(t, relays)
	former, sibling := mover.getFirstLogin(), mover.linkSibling()
	syncDevices(sibling, mover)
	relays.Stop(1)
	restartWithOtherOwner(t, relays)
	relays.FetchMail(former) // The fetch of the move then needs only one Argon2 hash.
	_, err := mover.Move(t.Context(), relays.Domain(0), types.MoveOptions{NoForward: true})
	require.NoError(t, err)
	require.NoError(t, mover.VerifyLogin(t.Context(), former))
	require.NoError(t, sibling.Records.ReadRecordRelays(t.Context()))
	require.NoError(t, sibling.VerifyLogin(t.Context(), former))
}
