package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay"
)

// The device makes no request after the move.
func TestOrderThatWasMailedDuringASuspensionAppliesAtItsEnd(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover, oldLogin := f.seedUser(nil)
	mover.requireSync()
	applyAction := func(action relay.AccountAction) relay.AccountInfo {
		info, err := f.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: oldLogin.Address.String(), Action: action})
		require.NoError(t, err)
		return info
	}
	messageCount := applyAction(relay.AccountSuspend).Messages
	mover.removeAPI(f.Domain(0))
	result, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	require.NoError(t, err)
	require.Equal(t, client.ChangeStateQueued, result.State)
	f.WaitUntil("the old relay has the mailed order", func() bool { return applyAction(relay.AccountShow).Messages > messageCount })
	f.WaitUntilSettled()
	require.Zero(t, f.GetStatus(0).Drains)
	require.Len(t, applyAction(relay.AccountResume).ForwardTo, 1)
}
