package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
)

// removeAPI makes the relay at domain look like a stock relay.
func (d *recordingDevice) removeAPI(domain string) {
	d.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Host == domain {
			return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
		}
		return next.RoundTrip(request)
	})
}

func TestStateMailShowsAHiddenRelayNoNewAddress(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover, oldLogin := f.seedUser(nil)
	sibling := f.linkSibling(mover)
	mover.removeAPI(f.Domain(0))
	sibling.removeAPI(f.Domain(0))
	result := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{NoForward: true}))
	f.WaitUntilSettled()
	for _, raw := range f.FetchMail(oldLogin) {
		require.NotContains(t, string(raw), f.Domain(1))
	}
	sibling.requireSync()
	require.Equal(t, result.Addresses, sibling.requireStatus().Addresses)
}

func TestUnforwardedMoveHidesTheListFromEarlierRelays(t *testing.T) {
	f := startMoveFixture(t, 3)
	mover, firstLogin := f.seedUser(nil)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.requireQueued(mover.Move(t.Context(), f.Domain(2), client.MoveOptions{NoForward: true}))
	drain, err := f.API().GetDrain(t.Context(), firstLogin)
	require.NoError(t, err)
	require.Empty(t, drain.ForwardTo)
}

// The exchange that has all copies hangs, as it does while the own relay waits for one record relay.
func TestSlowExchangeCausesNoDirectRead(t *testing.T) {
	f := startMoveFixture(t, 5)
	user := f.createUser(0)
	user.requireSync()
	user.takeRequests()
	hasHung := make(chan struct{}, 1)
	user.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Path == api.PathRecordExchange {
			select {
			case hasHung <- struct{}{}:
				<-request.Context().Done()
			default:
			}
		}
		return next.RoundTrip(request)
	})
	user.requireSync()
	for _, request := range user.takeRequests() {
		require.True(t, strings.HasPrefix(request, f.Domain(0)), "the device has sent the request %q to another relay", request)
	}
}
