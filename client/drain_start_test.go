package client_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
)

// requireSavedUntilSync checks that the drain of oldLogin needs the device, also after the release. endFault lets its request succeed.
func (d *recordingDevice) requireSavedUntilSync(oldLogin api.Credentials, endFault func()) {
	f := d.fixture
	result, err := d.Move(f.t.Context(), f.Domain(1), client.MoveOptions{Now: true})
	require.NoError(f.t, err)
	require.Equal(f.t, client.ChangeStateSaved, result.State)
	status, err := d.WaitUntilServed(f.t.Context(), nil)
	require.NoError(f.t, err)
	require.Equal(f.t, client.ChangeStateSaved, status.State)
	require.Contains(f.t, status.Problem, "has not been told to forward")
	require.Equal(f.t, client.ChangeStateSaved, d.announcedState)

	endFault()
	var drain api.DrainStatus
	// Sync gives a relay that has been failing only a second, which a busy machine can exceed.
	f.WaitUntil("a sync has started the drain", func() bool {
		d.requireSync()
		drain, err = f.API().GetDrain(f.t.Context(), oldLogin)
		return err == nil
	})
	require.Equal(f.t, result.Addresses, drain.ForwardTo)
	require.Equal(f.t, client.ChangeStateServed, d.requireStatus().State)
	require.Equal(f.t, client.ChangeStateServed, d.announcedState)
}

// The relay has no order key for a password that drainorder.IsGeneratedPassword rejects.
func TestMoveIsSavedWhileItsDrainOrderWouldBeIgnored(t *testing.T) {
	f := startMoveFixture(t, 2)
	oldLogin := api.Credentials{Address: address.Address("abcdefghi@" + f.Domain(0)), Password: "MFMWPRRTGWDFNPONEPFGDGSTBYRIMUDP"}
	_, err := f.API().CreateAccount(t.Context(), oldLogin)
	require.NoError(t, err)
	mover := f.seedUserWithLogin(oldLogin, nil)
	mover.requireSync()
	f.Stop(0)
	mover.requireSavedUntilSync(oldLogin, func() { f.Restart(0) })
}

func TestMoveOffASuspendedAccountIsSaved(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover, oldLogin := f.seedUser(nil)
	applyAction := func(action relay.AccountAction) {
		_, err := f.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Address: oldLogin.Address.String(), Action: action})
		require.NoError(t, err)
	}
	applyAction(relay.AccountSuspend)
	mover.requireSavedUntilSync(oldLogin, func() { applyAction(relay.AccountResume) })
}

func TestWebServerInPlaceOfTheOldRelayGetsAMailedOrder(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover, oldLogin := f.seedUser(nil)
	mover.requireSync()
	mover.removeAPI(f.Domain(0))
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.WaitUntil("the drain has started", func() bool {
		_, err := f.API().GetDrain(t.Context(), oldLogin)
		return err == nil
	})
}

func TestChangeIsSavedInEveryStageUntilARecordRelayHasItsLocator(t *testing.T) {
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Path == api.PathRecordExchange {
			return nil, errors.New("the test refuses the exchange")
		}
		return next.RoundTrip(request)
	})
	_, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true})
	require.NoError(t, err)
	status := mover.requireStatus()
	require.Equal(t, client.ChangeStateSaved, status.State)
	require.Contains(t, status.Problem, "no record relay has your new addresses")

	mover.setIntercept(nil)
	_, err = mover.WaitUntilServed(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, client.ChangeStateServed, mover.requireStatus().State)
}

func TestMoveOffADeadRelaySubmitsTheWaitingMessages(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 1)
	f.Stop(0)
	message, err := mover.Send(t.Context(), contact.Fingerprint(), "hello")
	require.NoError(t, err)
	require.Equal(t, client.MessageStateQueued, message.State)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	require.Equal(t, 1, mover.submissionCount)
}

func TestStatusAsksNoFailedRelayForTheAccountRecord(t *testing.T) {
	f := startMoveFixture(t, 5)
	user := f.createUser(0)
	f.linkSibling(user)
	user.requireSync()
	f.Stop(0)
	user.takeRequests()
	user.requireStatus()
	requests := user.takeRequests()
	require.NotContains(t, requests, f.Domain(0)+" POST "+strings.TrimPrefix(api.PathRecordExchange, api.PathPrefix+"/"))
	require.True(t, slices.ContainsFunc(requests, func(request string) bool { return strings.HasSuffix(request, "GET records") }), requests)
}
